#pragma once

#include <atomic>
#include <map>
#include <mutex>

#include "archive/store/object_store.h"
#include "archive/store/s3_syntax.h"

namespace sitelog::archive {

// Sends signed requests to one bucket, and reuses its connections. It contacts only the endpoint: it follows
// no redirect, uses no proxy and queries no metadata service. Thread-safe.
class S3Client {
 public:
  struct Request {
    std::string key;  // Empty for the bucket itself.
    std::map<std::string, std::string> parameters;
    std::vector<std::string> headers;
    std::optional<std::string_view> body;  // Makes it a PUT instead of a GET.
  };

  struct Response {
    long status = 0;
    std::string body;
  };

  S3Client(S3Address address, LocationOptions options);

  // Repeats a request a few times if the server asks for that, or resets the connection. Returns an error
  // only if there was no reply.
  Result<Response> send_request(const Request& request);
  void cancel_requests() { is_cancelled_ = true; }
  // Each request reads the file again, so that new keys need no restart.
  Result<S3Credentials> read_credentials() const;

 private:
  using Handle = std::unique_ptr<void, void (*)(void*)>;

  // Returns an entry for CURLOPT_RESOLVE. Only the first lookup in the process waits for a slow name server.
  Result<std::string> resolve_endpoint();
  Handle take_handle();
  Result<Response> send_once(const Request& request, void* handle, bool& is_reset);

  const S3Address address_;
  const LocationOptions options_;
  std::atomic<bool> is_cancelled_ = false;
  std::mutex mutex_;  // Guards the members below.
  std::vector<Handle> idle_handles_;
  std::string resolve_entry_;
  TimePoint next_lookup_time_;
};

}  // namespace sitelog::archive
