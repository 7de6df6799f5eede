#include "archive/format/object_upload.h"

#include <spdlog/spdlog.h>

namespace sitelog::archive {

namespace {

// The allocator reuses buffers of this size. Those of a whole object cost a page fault for each page.
constexpr std::size_t kReadBackBytes = 4 * kMiB;

Result<bool> has_same_bytes(ObjectStore& store, const std::string& name, std::string_view bytes) {
  for (std::size_t offset = 0;; offset += kReadBackBytes) {
    const bool is_last = bytes.size() - offset <= kReadBackBytes;
    // The extra byte reveals a longer object.
    const Result<SharedBytes> stored_bytes =
        store.read_range(name, offset, kReadBackBytes + (is_last ? 1 : 0));
    SITELOG_RETURN_IF_ERROR(stored_bytes);
    const bool is_same = stored_bytes->get_view() == bytes.substr(offset, kReadBackBytes);
    if (is_last || !is_same) return is_same;
  }
}

Result<> read_back(ObjectStore& store, const std::string& name, std::string_view bytes,
                   const EquivalenceCheck& check_equivalence) {
  const Result<bool> is_same = has_same_bytes(store, name, bytes);
  if (is_same && *is_same) return {};
  const Result<SharedBytes> stored_bytes = is_same.and_then([&](bool) { return store.read_object(name); });
  if (!stored_bytes) return wrap_error(stored_bytes.error(), "cannot read an uploaded object back");
  if (stored_bytes->get_view() == bytes) return {};
  const Result<> checked =
      check_equivalence ? check_equivalence(*stored_bytes) : make_error("the bytes differ");
  if (checked) return {};
  return make_error(ErrorCode::kCorruption, "{} holds another {} than the uploaded one: {}", store.get_url(),
                    name, checked.error().message);
}

}  // namespace

Result<> upload_object(ObjectStore& store, const std::string& name, std::string_view bytes,
                       const EquivalenceCheck& check_equivalence) {
  SITELOG_RETURN_IF_ERROR(store.put_if_absent(name, bytes));
  return read_back(store, name, bytes, check_equivalence);
}

Result<> replace_object(ObjectStore& store, const std::string& name, std::string_view bytes) {
  SITELOG_RETURN_IF_ERROR(store.replace(name, bytes));
  return read_back(store, name, bytes, {});
}

Result<> replace_if_damaged(ObjectStore& store, const std::string& name, std::string_view bytes,
                            const Error& error, const EquivalenceCheck& validate) {
  if (error.code != ErrorCode::kCorruption) return tl::unexpected(error);
  const Result<> validated = store.read_object(name).and_then(validate);
  if (validated || validated.error().code != ErrorCode::kCorruption) return tl::unexpected(error);
  spdlog::warn("replacing a damaged object: {}", error.message);
  return replace_object(store, name, bytes);
}

Result<> upload_log_object(ObjectStore& store, const EncodedLogObject& object) {
  return upload_object(store, object.get_name(), object.get_bytes(), [&](const SharedBytes& stored_bytes) {
    return decode_log_object(stored_bytes.get_view()).and_then([&](const LogObject& stored) -> Result<> {
      if (stored.header == object.get_header()) return {};
      return make_error("it has start_lsn={} and chain={}, expected {} and {}", stored.header.start_lsn,
                        format_sha256(stored.header.compute_chain()), object.get_header().start_lsn,
                        format_sha256(object.get_header().compute_chain()));
    });
  });
}

}  // namespace sitelog::archive
