#include "archive/format/object_upload.h"

namespace sitelog::archive {

namespace {

Result<> read_back(ObjectStore& store, const std::string& name, std::string_view bytes,
                   const EquivalenceCheck& check_equivalence) {
  const Result<SharedBytes> stored_bytes = store.read_object(name);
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
