#include "tools/bench/dictionary_setup.h"

#include <zdict.h>

#include "base/system.h"
#include "resp/writer.h"
#include "tools/bench/payment_message.h"

namespace sitelog::bench {
namespace {

constexpr std::size_t kDictionaryBytes = 16 * kKiB;
constexpr std::size_t kMaxSampleBytes = 8 * kKiB;
constexpr unsigned kSampleCount = 1000;
constexpr Duration kReplyTimeout = std::chrono::seconds(30);

Result<std::string> train_dictionary(std::size_t payload_bytes) {
  Random random(make_random_id());
  const std::vector<std::size_t> sizes(kSampleCount, std::min(payload_bytes, kMaxSampleBytes));
  std::string samples;
  std::string message;
  for (const std::size_t size : sizes) {
    generate_payment_message(random, size, message);
    samples += message;
  }
  std::string dictionary(kDictionaryBytes, '\0');
  const std::size_t size =
      ZDICT_trainFromBuffer(dictionary.data(), dictionary.size(), samples.data(), sizes.data(), kSampleCount);
  if (ZDICT_isError(size) != 0) return make_error("cannot train a dictionary: {}", ZDICT_getErrorName(size));
  return dictionary.substr(0, size);
}

class DictionaryRequest final : public Connection::Listener {
 public:
  DictionaryRequest(const std::string& address, const Credentials& credentials, std::string dictionary)
      : dictionary_(std::move(dictionary)),
        connection_(Connection::open(io_context_, address, credentials, *this)) {}

  Result<> wait_for_reply() {
    while (!result_ && io_context_.run_one_for(kReplyTimeout) > 0) continue;
    connection_->close();
    return result_.value_or(make_error("the primary did not answer PAYLOAD.DICTIONARY"));
  }

 private:
  void handle_writable() override {
    if (dictionary_.empty()) return;
    resp::Writer(connection_->get_output())
        .write_string_array({"PAYLOAD.DICTIONARY", std::exchange(dictionary_, {})});
    connection_->flush_output();
  }

  void handle_disconnect(std::string_view reason) override { result_ = make_error("{}", reason); }

  void handle_reply(Reply reply, TimePoint /*arrival_time*/) override {
    result_ = reply[0].type == resp::ReplyType::kError ? make_error("{}", reply[0].text) : Result<>{};
  }

  std::string dictionary_;  // Empty once it is sent.
  asio::io_context io_context_{1};
  std::shared_ptr<Connection> connection_;
  std::optional<Result<>> result_;
};

}  // namespace

Result<> install_dictionary(const Discovery& discovery, const Credentials& credentials,
                            std::size_t payload_bytes) {
  return train_dictionary(payload_bytes).and_then([&](std::string dictionary) {
    return DictionaryRequest(discovery.get_write_addresses().front(), credentials, std::move(dictionary))
        .wait_for_reply();
  });
}

}  // namespace sitelog::bench
