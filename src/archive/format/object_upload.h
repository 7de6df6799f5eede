// An object counts only after it was read back. Safety does not depend on the store's conditional write.
#pragma once

#include <functional>

#include "archive/format/log_object.h"
#include "archive/store/object_store.h"

namespace sitelog::archive {

// Decides whether stored bytes that differ from the uploaded ones are as good.
using EquivalenceCheck = std::function<Result<>(const SharedBytes& stored_bytes)>;

// Creates the object unless it exists, and reads it back. ErrorCode::kCorruption means that the location
// holds other content, so a retry is useless until it is repaired. Retry any other error.
Result<> upload_object(ObjectStore& store, const std::string& name, std::string_view bytes,
                       const EquivalenceCheck& check_equivalence = {});

// The same. Accepts a stored object that was only compressed differently.
Result<> upload_log_object(ObjectStore& store, const EncodedLogObject& object);

// Overwrites a damaged object, and reads it back.
Result<> replace_object(ObjectStore& store, const std::string& name, std::string_view bytes);

// Continues an upload that has failed with `error`. Replaces the stored object if `validate` returns
// ErrorCode::kCorruption for it. An intact one stays: it shows that two histories have used this name.
Result<> replace_if_damaged(ObjectStore& store, const std::string& name, std::string_view bytes,
                            const Error& error, const EquivalenceCheck& validate);

}  // namespace sitelog::archive
