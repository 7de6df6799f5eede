#pragma once

#include "archive/store/object_store.h"

namespace sitelog::archive {

Result<std::shared_ptr<ObjectStore>> open_s3_store(const LocationOptions& options);

}  // namespace sitelog::archive
