#include "ledger/payload_dictionary.h"

#include <algorithm>

#include "base/encoding.h"
#include "ledger/execution.h"
#include "store/model/coding.h"

namespace sitelog::ledger {
namespace {

constexpr int kCompressionLevel = 1;
constexpr std::size_t kMinPayloadBytes = 128;
constexpr unsigned kMaxSkipCount = 63;

std::uint32_t compute_dictionary_id(std::string_view dictionary) {
  return static_cast<std::uint32_t>(compute_checksum(dictionary));
}

std::string format_dictionary_name(std::uint32_t id) {
  return fmt::format("{}:{:08x}", kCurrentDictionaryKey.name, id);
}

// Removes the header from `stored_bytes`.
std::optional<DictionaryReference> take_header(std::string_view& stored_bytes) {
  store::ByteReader reader(stored_bytes);
  const std::string_view id = reader.read_bytes(sizeof(std::uint32_t));
  const Lsn lsn{reader.read_varint()};
  if (reader.has_failed()) return std::nullopt;
  stored_bytes = reader.get_remainder();
  return DictionaryReference{format_dictionary_name(load_value<std::uint32_t>(id.data())), lsn};
}

struct Compressor {
  Compressor() {
    // The payload's header and its row have these fields.
    ZSTD_CCtx_setParameter(context.get(), ZSTD_c_dictIDFlag, 0);
    ZSTD_CCtx_setParameter(context.get(), ZSTD_c_contentSizeFlag, 0);
  }

  std::unique_ptr<ZSTD_CCtx, decltype(&ZSTD_freeCCtx)> context{ZSTD_createCCtx(), ZSTD_freeCCtx};
  std::string output;
  // Each payload in a row that does not shrink doubles the count that is then not tried.
  unsigned next_skip_count = 0;
  unsigned skip_count = 0;
};

}  // namespace

std::string make_dictionary_name(std::string_view dictionary) {
  return format_dictionary_name(compute_dictionary_id(dictionary));
}

Result<PayloadDictionary> PayloadDictionary::create(std::string_view bytes, Lsn lsn) {
  PayloadDictionary dictionary;
  dictionary.header_ = view_bytes(compute_dictionary_id(bytes));
  store::append_varint(dictionary.header_, lsn.get_offset());
  dictionary.compression_tables_ = {ZSTD_createCDict(bytes.data(), bytes.size(), kCompressionLevel),
                                    ZSTD_freeCDict};
  dictionary.decompression_tables_ = {ZSTD_createDDict(bytes.data(), bytes.size()), ZSTD_freeDDict};
  if (dictionary.compression_tables_ && dictionary.decompression_tables_) return dictionary;
  return make_error("the dictionary starts like one of zstd, but its tables are invalid");
}

void PayloadDictionary::compress_payload(Command& command) const {
  thread_local Compressor compressor;
  const std::string_view plain = command.payload.bytes;
  if (plain.size() < kMinPayloadBytes) return;
  if (compressor.skip_count > 0) {
    --compressor.skip_count;
    return;
  }
  ZSTD_CCtx* const context = compressor.context.get();
  ZSTD_CCtx_reset(context, ZSTD_reset_session_only);
  ZSTD_CCtx_refCDict(context, compression_tables_.get());
  compressor.output.resize(std::max(compressor.output.size(), ZSTD_compressBound(plain.size())));
  const std::size_t frame_bytes =
      ZSTD_compress2(context, compressor.output.data(), compressor.output.size(), plain.data(), plain.size());
  if (ZSTD_isError(frame_bytes) != 0 || header_.size() + frame_bytes > plain.size() - plain.size() / 8) {
    compressor.skip_count = compressor.next_skip_count;
    compressor.next_skip_count = std::min(2 * compressor.next_skip_count + 1, kMaxSkipCount);
    return;
  }
  compressor.next_skip_count = 0;
  command.old_payload_hash = PayloadHash::compute_old_hash(plain);
  command.payload_hash->set_plain_size(static_cast<std::uint32_t>(plain.size()));
  char* const start = const_cast<char*>(plain.data());  // NOLINT(cppcoreguidelines-pro-type-const-cast)
  char* const end =
      store::write_bytes(store::write_bytes(start, header_), {compressor.output.data(), frame_bytes});
  command.payload = store::make_payload({start, end});
}

Result<std::string> PayloadDictionary::decompress_payload(std::string_view stored_bytes,
                                                          const PayloadHash& hash) const {
  thread_local const std::unique_ptr<ZSTD_DCtx, decltype(&ZSTD_freeDCtx)> context(ZSTD_createDCtx(),
                                                                                  ZSTD_freeDCtx);
  std::string plain(hash.get_plain_size(), '\0');
  const std::size_t byte_count =
      ZSTD_decompress_usingDDict(context.get(), plain.data(), plain.size(), stored_bytes.data(),
                                 stored_bytes.size(), decompression_tables_.get());
  if (byte_count == plain.size() && hash.has_digest_of(PayloadHash::compute_from_payload(plain)))
    return plain;
  return make_error("a compressed payload does not expand to the {} bytes that its hash describes",
                    plain.size());
}

// The keys are kCurrentDictionaryKey and, unless compression ends, the dictionary's own row.
Reply set_dictionary(const Command& command, Execution& execution) {
  const std::string_view bytes = command.values.front();
  if (!bytes.empty()) {
    if (execution.get_version(1).value.value_or(bytes) != bytes)
      return {Error{"ERR an earlier dictionary has the same 32-bit id; append a space to this one"}};
    execution.put_value(1, bytes);
  }
  execution.put_value(0, bytes.empty() ? "" : command.keys[1]);
  return make_logged_reply(OkReply{});
}

Result<std::string> expand_payload(std::string_view stored_bytes, const PayloadHash& hash,
                                   const DictionaryFinder& find_dictionary) {
  const std::optional<DictionaryReference> reference = take_header(stored_bytes);
  if (!reference || !find_dictionary) return make_error("a compressed payload has no dictionary");
  return find_dictionary(*reference).and_then([&](const PayloadDictionary* dictionary) {
    return dictionary->decompress_payload(stored_bytes, hash);
  });
}

}  // namespace sitelog::ledger
