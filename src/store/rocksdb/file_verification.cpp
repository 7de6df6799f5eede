#include "store/rocksdb/file_verification.h"

#include <rocksdb/file_system.h>
#include <rocksdb/sst_file_reader.h>
#include <rocksdb/table.h>

#include <algorithm>
#include <array>

#include "base/encoding.h"
#include "env/file_system.h"
#include "store/rocksdb/masked_checksum.h"
#include "store/rocksdb/rocksdb_schema.h"

namespace sitelog::store {
namespace {

// Bounds the time for which a flush of the log can queue behind a read.
constexpr std::size_t kReadBytes = 256 * kKiB;

class HookedFile final : public rocksdb::FSRandomAccessFile {
 public:
  HookedFile(std::shared_ptr<env::File> file, std::filesystem::path path, std::uint64_t file_bytes,
             const ScrubHooks* hooks)
      : file_(std::move(file)), path_(std::move(path)), file_bytes_(file_bytes), hooks_(hooks) {}

  rocksdb::IOStatus Read(std::uint64_t offset, std::size_t byte_count, const rocksdb::IOOptions& /*options*/,
                         rocksdb::Slice* result, char* scratch,
                         rocksdb::IODebugContext* /*context*/) const override {
    *result = {};
    if (hooks_ != nullptr && !hooks_->before_read(byte_count)) return rocksdb::IOStatus::Aborted();
    const Result<SharedBytes> bytes = file_->read(offset, byte_count);
    if (!bytes && hooks_ != nullptr) hooks_->on_read_error({path_, offset, byte_count});
    if (!bytes) return rocksdb::IOStatus::IOError(bytes.error().message);
    // RocksDB takes a short read for the end of the file, and its readahead fails an assertion at the next
    // read.
    if (bytes->size() < byte_count && offset + bytes->size() < file_bytes_) {
      return rocksdb::IOStatus::Corruption(
          path_.native(), fmt::format("it had {} bytes, but a read at offset {} returned {}", file_bytes_,
                                      offset, bytes->size()));
    }
    *result = {scratch, bytes->get_view().copy(scratch, byte_count)};
    return rocksdb::IOStatus::OK();
  }

 private:
  const std::shared_ptr<env::File> file_;
  const std::filesystem::path path_;
  const std::uint64_t file_bytes_;  // When it was opened.
  const ScrubHooks* const hooks_;
};

class HookedFileSystem final : public rocksdb::FileSystemWrapper {
 public:
  explicit HookedFileSystem(const ScrubHooks* hooks) : FileSystemWrapper(Default()), hooks_(hooks) {}

  const char* Name() const override { return "HookedFileSystem"; }

  rocksdb::IOStatus NewRandomAccessFile(const std::string& path, const rocksdb::FileOptions& /*options*/,
                                        std::unique_ptr<rocksdb::FSRandomAccessFile>* result,
                                        rocksdb::IODebugContext* /*context*/) override {
    const auto file = env::get_posix_file_system().open_file(
        path, env::OpenMode::kRead, hooks_ != nullptr ? env::Caching::kDirect : env::Caching::kBuffered);
    const auto file_bytes = file.and_then([](const auto& opened) { return opened->get_size(); });
    if (!file_bytes) return rocksdb::IOStatus::IOError(file_bytes.error().message);
    *result = std::make_unique<HookedFile>(*file, path, *file_bytes, hooks_);
    return rocksdb::IOStatus::OK();
  }

 private:
  const ScrubHooks* const hooks_;
};

// RocksDB has no public reader for a blob file, and no compaction reads one. Its db/blob/blob_log_format.h
// defines the layout: a header, records, and a footer that ends with its own checksum.
constexpr std::size_t kBlobFooterBytes = 32;

struct BlobRecordHeader {
  std::uint64_t key_size;
  std::uint64_t value_size;
  std::uint64_t expiration;
  std::uint32_t header_checksum;  // Of the fields before it.
  std::uint32_t body_checksum;    // Of the key and the value, which follow.
};

// The header has no checksum, but is always the same in a family. The two families differ in both
// parameters, so one damaged byte cannot turn the header of one into that of the other.
std::string make_blob_header(std::uint32_t family_id, rocksdb::CompressionType compression) {
  const std::array<std::uint32_t, 3> magic_version_and_family{0x248f37, 1, family_id};
  const std::string flags_and_compression{'\0', static_cast<char>(compression)};
  const std::string expiration_range(16, '\0');
  return std::string(view_bytes(magic_version_and_family)) + flags_and_compression + expiration_range;
}

rocksdb::Status verify_blob_file(rocksdb::FileSystem& file_system, const std::filesystem::path& path) {
  std::uint64_t file_bytes = 0;
  std::unique_ptr<rocksdb::FSRandomAccessFile> file;
  rocksdb::IOStatus status = file_system.GetFileSize(path, {}, &file_bytes, nullptr);
  if (status.ok()) status = file_system.NewRandomAccessFile(path, {}, &file, nullptr);
  std::string chunk(kReadBytes, '\0');
  rocksdb::Slice unread_bytes;
  std::string bytes;
  std::uint64_t end_offset = 0;
  const auto read_bytes = [&](std::uint64_t byte_count) {
    if (!status.ok() || byte_count > file_bytes - end_offset) return false;
    for (bytes.clear(); bytes.size() < byte_count;) {
      if (unread_bytes.empty())
        status = file->Read(end_offset, kReadBytes, {}, &unread_bytes, chunk.data(), nullptr);
      if (unread_bytes.empty()) return false;
      const std::size_t count = std::min(byte_count - bytes.size(), unread_bytes.size());
      bytes.append(unread_bytes.data(), count);
      unread_bytes.remove_prefix(count);
      end_offset += count;
    }
    return true;
  };
  const auto has_checksum_at = [&](std::size_t offset) {
    return compute_masked_checksum({bytes.data(), offset}) == load_value<std::uint32_t>(&bytes[offset]);
  };

  const std::string payload_header = make_blob_header(kPayloadFamilyId, rocksdb::kNoCompression);
  const std::string value_header = make_blob_header(kKeyValueFamilyId, kValueBlobCompression);
  bool is_valid = read_bytes(payload_header.size()) && (bytes == payload_header || bytes == value_header);
  while (is_valid && file_bytes - end_offset > kBlobFooterBytes) {
    is_valid =
        read_bytes(sizeof(BlobRecordHeader)) && has_checksum_at(offsetof(BlobRecordHeader, header_checksum));
    if (!is_valid) break;
    const auto header = load_value<BlobRecordHeader>(bytes.data());
    is_valid = read_bytes(header.key_size + header.value_size) &&
               compute_masked_checksum(bytes) == header.body_checksum;
  }
  if (is_valid && read_bytes(kBlobFooterBytes) && has_checksum_at(kBlobFooterBytes - sizeof(std::uint32_t)))
    return {};
  if (!status.ok()) return status;
  return rocksdb::Status::Corruption(path.native(), fmt::format("damaged near offset {}", end_offset));
}

rocksdb::Status verify_table_file(const std::shared_ptr<rocksdb::FileSystem>& file_system,
                                  const std::filesystem::path& path) {
  const std::unique_ptr<rocksdb::Env> environment = rocksdb::NewCompositeEnv(file_system);
  rocksdb::Options options;
  options.env = environment.get();
  // VerifyChecksum skips the partitions of a filter. Open reads them, but only if it has the filter's policy.
  rocksdb::BlockBasedTableOptions table;
  table.filter_policy = make_filter_policy();
  options.table_factory.reset(rocksdb::NewBlockBasedTableFactory(table));
  rocksdb::ReadOptions read_options;
  read_options.readahead_size = kReadBytes;
  rocksdb::SstFileReader reader(options);
  const rocksdb::Status status = reader.Open(path);
  if (!status.ok()) return status;
  // No checksum covers this property of an ingested file, and RocksDB checks it only when the store opens.
  // Ingestion never writes it.
  const auto properties = reader.GetTableProperties();
  const auto sequence = properties->user_collected_properties.find("rocksdb.external_sst_file.global_seqno");
  if (sequence != properties->user_collected_properties.end() &&
      sequence->second != std::string(sizeof(std::uint64_t), '\0'))
    return rocksdb::Status::Corruption(path.native(), "its global sequence number is not 0");
  return reader.VerifyChecksum(read_options);
}

}  // namespace

Result<> verify_store_file(const std::filesystem::path& path, const std::filesystem::path& extension,
                           const ScrubHooks* hooks) {
  if (extension != ".sst" && extension != ".blob") return {};
  const auto file_system = std::make_shared<HookedFileSystem>(hooks);
  return convert_status(
      extension == ".sst" ? verify_table_file(file_system, path) : verify_blob_file(*file_system, path),
      "verification");
}

bool may_have_payload_files(env::FileSystem& file_system, const std::filesystem::path& directory) {
  const auto names = file_system.list_directory(directory);
  if (!names) return names.error().code != ErrorCode::kNotFound;
  const std::string value_header = make_blob_header(kKeyValueFamilyId, kValueBlobCompression);
  const std::size_t placeholder_bytes =
      value_header.size() + sizeof(BlobRecordHeader) + (sizeof(Lsn) + 1) + 1 + kBlobFooterBytes;
  return std::ranges::any_of(*names, [&](const std::string& name) {
    if (!name.ends_with(".blob")) return false;
    const auto prefix = file_system.open_file(directory / name, env::OpenMode::kRead, env::Caching::kBuffered)
                            .and_then([&](const auto& file) { return file->read(0, placeholder_bytes + 1); });
    if (!prefix) return true;
    // A crash can leave an empty file. Only a placeholder has a key that is longer than an LSN.
    const bool is_placeholder =
        prefix->size() == placeholder_bytes &&
        load_value<std::uint64_t>(prefix->data() + value_header.size()) == sizeof(Lsn) + 1;
    return !prefix->empty() && !is_placeholder && !prefix->get_view().starts_with(value_header);
  });
}

}  // namespace sitelog::store
