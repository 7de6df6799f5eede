#include "archive/store/s3_client.h"

#include <absl/strings/escaping.h>
#include <curl/curl.h>
#include <openssl/evp.h>

#include <algorithm>
#include <thread>

#include "base/check.h"
#include "env/file_system.h"
#include "net/address.h"

namespace sitelog::archive {
namespace {

constexpr int kMaxAttemptCount = 4;
constexpr auto kFirstRetryDelay = std::chrono::milliseconds(50);
constexpr long kSocketBufferBytes = 512 * kKiB;
constexpr auto kLookupInterval = std::chrono::seconds(5);

using CurlList = std::unique_ptr<curl_slist, decltype(&curl_slist_free_all)>;

bool is_retryable(const S3Client::Response& response) {
  constexpr std::array<long, 7> kStatuses{408, 409, 429, 500, 502, 503, 504};
  return std::ranges::count(kStatuses, response.status) != 0 ||
         (response.status == 400 && parse_s3_error_code(response.body) == "RequestTimeout");
}

// Unlike a timeout or a refused connection, these do not indicate an outage.
bool is_connection_reset(CURLcode code) {
  return code == CURLE_SEND_ERROR || code == CURLE_RECV_ERROR || code == CURLE_GOT_NOTHING ||
         code == CURLE_PARTIAL_FILE;
}

std::string format_content_md5(std::string_view body) {
  std::array<unsigned char, 16> digest{};
  SITELOG_CHECK(EVP_Digest(body.data(), body.size(), digest.data(), nullptr, EVP_md5(), nullptr) == 1,
                "OpenSSL cannot compute MD5");
  return absl::Base64Escape({reinterpret_cast<const char*>(digest.data()), digest.size()});
}

// libcurl 7.88 signs the query as it is, so it must be sorted and escaped already.
std::string format_query(const std::map<std::string, std::string>& parameters) {
  std::string query;
  for (const auto& [key, value] : parameters) {
    const std::unique_ptr<char, decltype(&curl_free)> escaped(curl_easy_escape(nullptr, value.c_str(), 0),
                                                              curl_free);
    query += fmt::format("{}{}={}", query.empty() ? '?' : '&', key, escaped.get());
  }
  return query;
}

struct Download {
  CURL* handle;
  std::string body;
};

std::size_t append_body(const char* bytes, std::size_t /*one*/, std::size_t byte_count, Download* download) {
  if (download->body.size() + byte_count > kMaxObjectBytes) return 0;
  if (download->body.empty()) {
    curl_off_t length = 0;
    curl_easy_getinfo(download->handle, CURLINFO_CONTENT_LENGTH_DOWNLOAD_T, &length);
    download->body.reserve(std::clamp<curl_off_t>(length, 0, kMaxObjectBytes));
  }
  download->body.append(bytes, byte_count);
  return byte_count;
}

// CURLOPT_LOW_SPEED_TIME averages over several seconds, and so can exceed the timeout by that much.
struct ProgressCheck {
  const std::atomic<bool>& is_cancelled;
  Duration timeout;
  TimePoint progress_time = std::chrono::steady_clock::now();
  curl_off_t byte_count = 0;
};

int check_progress(ProgressCheck* check, curl_off_t /*download_total*/, curl_off_t downloaded,
                   curl_off_t /*upload_total*/, curl_off_t uploaded) {
  const TimePoint now = std::chrono::steady_clock::now();
  if (std::exchange(check->byte_count, downloaded + uploaded) != downloaded + uploaded)
    check->progress_time = now;
  return check->is_cancelled || now - check->progress_time > check->timeout ? 1 : 0;
}

}  // namespace

S3Client::S3Client(S3Address address, LocationOptions options)
    : address_(std::move(address)), options_(std::move(options)) {
  static const CURLcode kInitialization = curl_global_init(CURL_GLOBAL_DEFAULT);
  SITELOG_CHECK(kInitialization == CURLE_OK, "{}", curl_easy_strerror(kInitialization));
}

Result<S3Credentials> S3Client::read_credentials() const {
  const Result<S3Credentials> credentials =
      env::read_whole_file(env::get_posix_file_system(), options_.credentials_file, env::Caching::kBuffered)
          .and_then([](const SharedBytes& text) { return parse_s3_credentials(text.get_view()); });
  if (credentials) return *credentials;
  // A key rotation can leave the file empty for a moment, so callers repeat the request.
  return make_error(ErrorCode::kIo, "credentials_file {}: {}", options_.credentials_file.native(),
                    credentials.error().message);
}

// libcurl's own resolver forgets the addresses after a minute, and an aborted request waits for its lookup.
Result<std::string> S3Client::resolve_endpoint() {
  const TimePoint now = std::chrono::steady_clock::now();
  if (const std::lock_guard lock(mutex_); now < next_lookup_time_) return resolve_entry_;
  std::string host_and_port = address_.endpoint.substr(address_.endpoint.find("//") + 2);
  if (host_and_port.ends_with(']') || host_and_port.find(':') == std::string::npos)
    host_and_port += address_.endpoint.starts_with("https:") ? ":443" : ":80";
  const Result<net::Endpoints> endpoints = net::resolve_address(host_and_port);
  if (!endpoints) return make_error(ErrorCode::kIo, "{}", endpoints.error().message);
  std::vector<std::string> addresses;
  for (const auto& endpoint : *endpoints) addresses.push_back(endpoint.address().to_string());
  const std::lock_guard lock(mutex_);
  next_lookup_time_ = now + kLookupInterval;
  return resolve_entry_ = fmt::format("*:{}:{}", endpoints->front().port(), fmt::join(addresses, ","));
}

S3Client::Handle S3Client::take_handle() {
  const std::lock_guard lock(mutex_);
  if (idle_handles_.empty()) return {curl_easy_init(), curl_easy_cleanup};
  Handle handle = std::move(idle_handles_.back());
  idle_handles_.pop_back();
  return handle;
}

Result<S3Client::Response> S3Client::send_request(const Request& request) {
  Handle handle = take_handle();
  if (!handle) return make_error(ErrorCode::kIo, "libcurl cannot create a handle");
  bool is_reset = false;
  Result<Response> response = send_once(request, handle.get(), is_reset);
  for (int attempt = 1; attempt < kMaxAttemptCount && (response ? is_retryable(*response) : is_reset);
       ++attempt) {
    std::this_thread::sleep_for(kFirstRetryDelay * (1 << (attempt - 1)));
    response = send_once(request, handle.get(), is_reset);
  }
  const std::lock_guard lock(mutex_);
  idle_handles_.push_back(std::move(handle));
  return response;
}

Result<S3Client::Response> S3Client::send_once(const Request& request, void* handle, bool& is_reset) {
  is_reset = false;
  if (is_cancelled_) return make_error(ErrorCode::kIo, "the request was cancelled");
  const Result<S3Credentials> credentials = read_credentials();
  SITELOG_RETURN_IF_ERROR(credentials);
  const Result<std::string> resolve_entry = resolve_endpoint();
  SITELOG_RETURN_IF_ERROR(resolve_entry);
  const CurlList resolve_entries(curl_slist_append(nullptr, resolve_entry->c_str()), curl_slist_free_all);
  CurlList headers(nullptr, curl_slist_free_all);
  const auto add_header = [&](const std::string& header) {
    headers.reset(curl_slist_append(headers.release(), header.c_str()));
  };
  // The signature covers Content-MD5, which saves a second hash of the body.
  add_header("x-amz-content-sha256: UNSIGNED-PAYLOAD");
  if (!credentials->session_token.empty()) add_header("x-amz-security-token: " + credentials->session_token);
  for (const std::string& header : request.headers) add_header(header);
  if (request.body) {
    add_header("Content-MD5: " + format_content_md5(*request.body));
    add_header("Content-Type: application/octet-stream");
    curl_easy_setopt(handle, CURLOPT_CUSTOMREQUEST, "PUT");
    curl_easy_setopt(handle, CURLOPT_POSTFIELDSIZE_LARGE, static_cast<curl_off_t>(request.body->size()));
    curl_easy_setopt(handle, CURLOPT_POSTFIELDS, request.body->empty() ? "" : request.body->data());
  }
  const std::string url =
      fmt::format("{}/{}{}{}{}", address_.endpoint, address_.bucket, request.key.empty() ? "" : "/",
                  request.key, format_query(request.parameters));
  Download download{handle};
  ProgressCheck progress{is_cancelled_, options_.timeout};
  std::array<char, CURL_ERROR_SIZE> message{};
  curl_easy_setopt(handle, CURLOPT_URL, url.c_str());
  curl_easy_setopt(handle, CURLOPT_RESOLVE, resolve_entries.get());
  curl_easy_setopt(handle, CURLOPT_HTTPHEADER, headers.get());
  curl_easy_setopt(handle, CURLOPT_AWS_SIGV4, fmt::format("aws:amz:{}:s3", address_.region).c_str());
  curl_easy_setopt(handle, CURLOPT_USERNAME, credentials->access_key_id.c_str());
  curl_easy_setopt(handle, CURLOPT_PASSWORD, credentials->secret_access_key.c_str());
  if (!options_.ca_file.empty()) {
    curl_easy_setopt(handle, CURLOPT_CAINFO, options_.ca_file.c_str());
    curl_easy_setopt(handle, CURLOPT_CAPATH, nullptr);  // Debian's default adds the system's authorities.
    curl_easy_setopt(handle, CURLOPT_CA_CACHE_TIMEOUT, 0L);  // Each new connection reads the file again.
  }
  curl_easy_setopt(handle, CURLOPT_PROXY, "");
  curl_easy_setopt(handle, CURLOPT_NOSIGNAL, 1L);
  curl_easy_setopt(handle, CURLOPT_HTTP_VERSION, static_cast<long>(CURL_HTTP_VERSION_1_1));
  curl_easy_setopt(handle, CURLOPT_BUFFERSIZE, kSocketBufferBytes);
  curl_easy_setopt(handle, CURLOPT_UPLOAD_BUFFERSIZE, kSocketBufferBytes);
  curl_easy_setopt(handle, CURLOPT_WRITEFUNCTION, append_body);
  curl_easy_setopt(handle, CURLOPT_WRITEDATA, &download);
  curl_easy_setopt(handle, CURLOPT_XFERINFOFUNCTION, check_progress);
  curl_easy_setopt(handle, CURLOPT_XFERINFODATA, &progress);
  curl_easy_setopt(handle, CURLOPT_NOPROGRESS, 0L);
  curl_easy_setopt(handle, CURLOPT_ERRORBUFFER, message.data());

  const CURLcode code = curl_easy_perform(handle);
  Response response{.body = std::move(download.body)};
  curl_easy_getinfo(handle, CURLINFO_RESPONSE_CODE, &response.status);
  curl_easy_reset(handle);  // Keeps the connection.
  if (code == CURLE_OK) return response;
  is_reset = is_connection_reset(code);
  if (code == CURLE_ABORTED_BY_CALLBACK) {
    if (is_cancelled_) return make_error(ErrorCode::kIo, "the request was cancelled");
    return make_error(ErrorCode::kIo, "no progress within {} s", to_seconds(options_.timeout));
  }
  return make_error(ErrorCode::kIo, "{}", message[0] != 0 ? message.data() : curl_easy_strerror(code));
}

}  // namespace sitelog::archive
