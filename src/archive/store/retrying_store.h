#pragma once

#include "archive/store/object_store.h"

namespace sitelog::archive {

// Returns a store that repeats a failed request four times, after delays that start at `first_delay` and
// double, so that a short outage does not end a command of several hours. After a request has failed for
// good, it repeats nothing until one succeeds, so a lasting outage delays a command only once.
std::shared_ptr<ObjectStore> make_retrying_store(std::shared_ptr<ObjectStore> store,
                                                 Duration first_delay = std::chrono::seconds(2));

}  // namespace sitelog::archive
