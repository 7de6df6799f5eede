#include "archive/store/s3_store.h"

#include <algorithm>
#include <functional>

#include "archive/store/s3_client.h"

namespace sitelog::archive {
namespace {

constexpr std::size_t kMaxPageKeyCount = 1000;

class S3Store final : public ObjectStore {
 public:
  S3Store(const S3Address& address, const LocationOptions& options)
      : url_(options.url), bucket_(address.bucket), prefix_(address.prefix), client_(address, options) {}

  Result<bool> put_if_absent(const std::string& name, std::string_view bytes) override {
    return send_request({.key = prefix_ + name, .headers = {"If-None-Match: *"}, .body = bytes}, {200, 412})
        .map([](const S3Client::Response& response) { return response.status == 200; });
  }

  Result<> replace(const std::string& name, std::string_view bytes) override {
    return send_request({.key = prefix_ + name, .body = bytes}, {200}).map([](const S3Client::Response&) {});
  }

  Result<SharedBytes> read_range(const std::string& name, std::uint64_t offset,
                                 std::uint64_t byte_count) override {
    S3Client::Request request{.key = prefix_ + name};
    if (offset != 0 || byte_count < kMaxObjectBytes) {
      const std::uint64_t last_offset =
          offset + std::clamp<std::uint64_t>(byte_count, 1, kMaxObjectBytes) - 1;
      request.headers.push_back(fmt::format("Range: bytes={}-{}", offset, last_offset));
    }
    Result<S3Client::Response> response = send_request(request, {200, 206, 416});
    SITELOG_RETURN_IF_ERROR(response);
    if (response->status == 416) return SharedBytes();
    // Status 200 means the whole object.
    const std::size_t skipped_bytes = response->status == 200 ? std::min(offset, response->body.size()) : 0;
    return SharedBytes(std::move(response->body)).make_slice(skipped_bytes, byte_count);
  }

  Result<std::vector<std::string>> list_after(const std::string& prefix, const std::string& start_after,
                                              std::size_t max_count) override {
    std::vector<std::string> names;
    S3Client::Request request;
    request.parameters["max-keys"] = std::to_string(std::clamp<std::size_t>(max_count, 1, kMaxPageKeyCount));
    if (start_after > prefix) request.parameters["start-after"] = prefix_ + start_after;
    SITELOG_RETURN_IF_ERROR(visit_pages(prefix, request, [&](const S3Listing& listing) {
      for (const std::string& key : listing.keys) {
        if (!key.starts_with(prefix_ + prefix) || key.ends_with('/')) continue;
        std::string name = key.substr(prefix_.size());
        if (name > start_after) names.push_back(std::move(name));
      }
      return names.size() < max_count;
    }));
    std::ranges::sort(names);
    names.resize(std::min(names.size(), max_count));
    return names;
  }

  Result<std::vector<std::string>> list_directories(const std::string& prefix) override {
    std::vector<std::string> directories;
    const std::string full_prefix = prefix_ + prefix;
    SITELOG_RETURN_IF_ERROR(
        visit_pages(prefix, {.parameters = {{"delimiter", "/"}}}, [&](const S3Listing& listing) {
          for (const std::string& entry : listing.common_prefixes) {
            if (entry.starts_with(full_prefix) && entry.size() > full_prefix.size() + 1)
              directories.push_back(entry.substr(full_prefix.size(), entry.size() - full_prefix.size() - 1));
          }
          return true;
        }));
    std::ranges::sort(directories);
    return directories;
  }

  bool cancel_requests() override {
    client_.cancel_requests();
    return true;
  }
  const std::string& get_url() const override { return url_; }

 private:
  Result<S3Client::Response> send_request(const S3Client::Request& request,
                                          std::initializer_list<long> expected_statuses) {
    Result<S3Client::Response> response = client_.send_request(request);
    if (response && std::ranges::count(expected_statuses, response->status) == 0) {
      const std::string code = parse_s3_error_code(response->body);
      const bool is_missing = !request.body && !request.key.empty() && code == "NoSuchKey";
      response = make_error(is_missing ? ErrorCode::kNotFound : ErrorCode::kIo, "HTTP status {} {}",
                            response->status, code);
    }
    if (response) return response;
    return wrap_error(response.error(), "{} s3://{}/{}", request.body ? "PUT" : "GET", bucket_, request.key);
  }

  // Stops when `visit` returns false.
  Result<> visit_pages(const std::string& prefix, S3Client::Request request,
                       const std::function<bool(const S3Listing&)>& visit) {
    request.parameters.emplace("list-type", "2");
    if (!prefix_.empty() || !prefix.empty()) request.parameters["prefix"] = prefix_ + prefix;
    while (true) {
      const Result<S3Listing> listing = send_request(request, {200}).and_then([](const auto& response) {
        return parse_s3_listing(response.body);
      });
      SITELOG_RETURN_IF_ERROR(listing);
      if (!visit(*listing) || listing->continuation_token.empty()) return {};
      request.parameters.erase("start-after");
      if (std::exchange(request.parameters["continuation-token"], listing->continuation_token) ==
          listing->continuation_token)
        return make_error(ErrorCode::kIo, "the listing of s3://{}/{}{} does not advance", bucket_, prefix_,
                          prefix);
    }
  }

  const std::string url_;
  const std::string bucket_;
  const std::string prefix_;
  S3Client client_;
};

}  // namespace

Result<std::shared_ptr<ObjectStore>> open_s3_store(const LocationOptions& options) {
  const Result<S3Address> address = parse_s3_url(options.url);
  SITELOG_RETURN_IF_ERROR(address);
  if (options.credentials_file.empty()) return make_error("{} needs a credentials_file", options.url);
  // Only requests read the file. An unusable one is an outage of the location, and must not keep a node down.
  return std::make_shared<S3Store>(*address, options);
}

}  // namespace sitelog::archive
