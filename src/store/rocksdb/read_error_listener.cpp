#include "store/rocksdb/read_error_listener.h"

namespace sitelog::store {
namespace {

class ReadErrorListener final : public rocksdb::EventListener {
 public:
  explicit ReadErrorListener(ReadErrorHandler on_read_error) : on_read_error_(std::move(on_read_error)) {}

  bool ShouldBeNotifiedOnFileIO() override { return static_cast<bool>(on_read_error_); }

  void OnIOError(const rocksdb::IOErrorInfo& info) override {
    if (info.operation == rocksdb::FileOperationType::kRead && info.io_status.IsIOError() && on_read_error_)
      on_read_error_({info.file_path, info.offset, kReadBytes});
  }

 private:
  // RocksDB 7.8 gives the number of bytes that it got, not that it asked for. No read is larger than this.
  static constexpr std::size_t kReadBytes = 4 * kMiB;

  const ReadErrorHandler on_read_error_;
};

}  // namespace

std::shared_ptr<rocksdb::EventListener> make_read_error_listener(ReadErrorHandler on_read_error) {
  return std::make_shared<ReadErrorListener>(std::move(on_read_error));
}

}  // namespace sitelog::store
