#include "base/json_log.h"

#include <fmt/chrono.h>
#include <spdlog/spdlog.h>

#include <nlohmann/json.hpp>

namespace sitelog {
namespace {

std::string format_time(std::chrono::system_clock::time_point time) {
  const auto whole_seconds = std::chrono::floor<std::chrono::seconds>(time);
  return fmt::format("{:%FT%T}.{:06}Z", fmt::gmtime(std::chrono::system_clock::to_time_t(whole_seconds)),
                     std::chrono::floor<std::chrono::microseconds>(time - whole_seconds).count());
}

class JsonFormatter final : public spdlog::formatter {
 public:
  explicit JsonFormatter(std::string process_name) : process_name_(std::move(process_name)) {}

  void format(const spdlog::details::log_msg& event, spdlog::memory_buf_t& output) override {
    const nlohmann::ordered_json object{{"time", format_time(event.time)},
                                        {"level", fmt::to_string(spdlog::level::to_string_view(event.level))},
                                        {"process", process_name_},
                                        {"message", fmt::to_string(event.payload)}};
    output.append(object.dump(-1, ' ', /*ensure_ascii=*/true, nlohmann::json::error_handler_t::replace));
    output.push_back('\n');
  }

  std::unique_ptr<formatter> clone() const override { return make_json_formatter(process_name_); }

 private:
  const std::string process_name_;
};

}  // namespace

std::unique_ptr<spdlog::formatter> make_json_formatter(std::string process_name) {
  return std::make_unique<JsonFormatter>(std::move(process_name));
}

void start_json_logging(std::string process_name) {
  spdlog::set_formatter(make_json_formatter(std::move(process_name)));
}

}  // namespace sitelog
