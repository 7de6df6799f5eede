#include "archive/store/retrying_store.h"

#include <spdlog/spdlog.h>

#include <atomic>
#include <thread>

namespace sitelog::archive {
namespace {

constexpr int kRetryCount = 4;

class RetryingStore final : public ObjectStore {
 public:
  RetryingStore(std::shared_ptr<ObjectStore> store, Duration first_delay)
      : store_(std::move(store)), first_delay_(first_delay) {}

  Result<bool> put_if_absent(const std::string& name, std::string_view bytes) override {
    return run_request<bool>([&] { return store_->put_if_absent(name, bytes); });
  }
  Result<> replace(const std::string& name, std::string_view bytes) override {
    return run_request<void>([&] { return store_->replace(name, bytes); });
  }
  Result<SharedBytes> read_range(const std::string& name, std::uint64_t offset,
                                 std::uint64_t byte_count) override {
    return run_request<SharedBytes>([&] { return store_->read_range(name, offset, byte_count); });
  }
  Result<std::vector<std::string>> list_after(const std::string& prefix, const std::string& start_after,
                                              std::size_t max_count) override {
    return run_request<std::vector<std::string>>(
        [&] { return store_->list_after(prefix, start_after, max_count); });
  }
  Result<std::vector<std::string>> list_directories(const std::string& prefix) override {
    return run_request<std::vector<std::string>>([&] { return store_->list_directories(prefix); });
  }
  bool cancel_requests() override { return store_->cancel_requests(); }
  const std::string& get_url() const override { return store_->get_url(); }

 private:
  template <class Value, class Request>
  Result<Value> run_request(const Request& request) {
    for (int retry_index = 0;; ++retry_index) {
      Result<Value> result = request();
      const bool has_failed = !result && result.error().code == ErrorCode::kIo;
      if (!has_failed || !is_working_ || retry_index == kRetryCount) {
        is_working_ = !has_failed;
        return result;
      }
      if (retry_index == 0) spdlog::warn("repeating a request to {}: {}", get_url(), result.error().message);
      std::this_thread::sleep_for(first_delay_ * (1 << retry_index));
    }
  }

  const std::shared_ptr<ObjectStore> store_;
  const Duration first_delay_;
  std::atomic<bool> is_working_ = true;
};

}  // namespace

std::shared_ptr<ObjectStore> make_retrying_store(std::shared_ptr<ObjectStore> store, Duration first_delay) {
  return std::make_shared<RetryingStore>(std::move(store), first_delay);
}

}  // namespace sitelog::archive
