#include "store/model/change.h"

#include "base/vector_xxhash.h"
#include "store/model/coding.h"

namespace sitelog::store {

Payload make_payload(std::string_view bytes) {
  return bytes.empty() ? Payload{} : Payload{bytes, compute_xxh3(bytes)};
}

std::string encode_payload_expiry(Lsn lsn) {
  std::string value;
  append_varint(value, lsn.get_offset());
  return value;
}

Lsn decode_payload_expiry(std::optional<std::string_view> value) {
  return Lsn{ByteReader(value.value_or("")).read_varint()};
}

}  // namespace sitelog::store
