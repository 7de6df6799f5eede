#include "http/server.h"

#include <gmock/gmock.h>

#include <asio/executor_work_guard.hpp>
#include <asio/read.hpp>
#include <asio/write.hpp>

#include "base/descriptor_budget.h"
#include "http/core_query.h"
#include "support/reserved_address.h"

namespace sitelog::http {
namespace {

using asio::ip::tcp;
using testing::AllOf;
using testing::EndsWith;
using testing::StartsWith;

// The core thread runs only when a test starts it.
class ServerTest : public testing::Test {
 protected:
  ~ServerTest() override { core_context_.stop(); }

  void start_core_thread() {
    core_thread_ = std::jthread([this] {
      const auto guard = asio::make_work_guard(core_context_);
      core_context_.run();
    });
  }

  tcp::socket send_request(const std::string& request) {
    tcp::socket socket(client_context_);
    socket.connect({asio::ip::address_v4::loopback(), address_.get_port()});
    asio::write(socket, asio::buffer(request));
    return socket;
  }

  // Returns once the server has closed the connection.
  static std::string read_response(tcp::socket socket) {
    std::string response;
    asio::error_code end_of_stream;
    asio::read(socket, asio::dynamic_buffer(response), end_of_stream);
    return response;
  }

  std::string run_request(const std::string& request_line, const std::string& headers = "") {
    return read_response(send_request(request_line + " HTTP/1.1\r\n" + headers + "\r\n"));
  }

  asio::io_context client_context_;
  asio::io_context core_context_;
  std::atomic<int> read_count_ = 0;
  CoreQuery<int> query_{core_context_, [this] { return ++read_count_; }};
  test_support::ReservedAddress address_;
  Server server_{{},
                 {.http_address = address_.get_text()},
                 {{"/text",
                   [](const std::stop_token&) {
                     return Response{200, "content"};
                   }},
                  {"/core", query_.make_handler([](int) { return Response{}; })}}};
  std::jthread core_thread_;
};

TEST_F(ServerTest, ServesOnlyGetAndHeadOfKnownPaths) {
  EXPECT_THAT(run_request("GET /text?x=1"), AllOf(StartsWith("HTTP/1.1 200"), EndsWith("\r\n\r\ncontent")));
  EXPECT_THAT(run_request("HEAD /text"), AllOf(StartsWith("HTTP/1.1 200"), EndsWith("\r\n\r\n")));
  EXPECT_THAT(run_request("GET /other"), AllOf(StartsWith("HTTP/1.1 404"), EndsWith("/core /text\n")));
  EXPECT_THAT(run_request("POST /text", "Content-Length: 99999999999\r\n"), StartsWith("HTTP/1.1 405"));
  EXPECT_THAT(run_request("not a request"), StartsWith("HTTP/1.1 400"));
}

TEST_F(ServerTest, IgnoresRangesAndCompression) {
  EXPECT_THAT(run_request("GET /text", "Range: bytes=0-,0-,99-\r\nAccept-Encoding: br, gzip\r\n"),
              AllOf(StartsWith("HTTP/1.1 200"), EndsWith("\r\n\r\ncontent")));
  EXPECT_THAT(run_request("GET /text", "Range: bytes=0-99999999999999999999999\r\n"),
              StartsWith("HTTP/1.1 200"));
}

TEST(RouterTest, LongRangeHeaderFitsInSmallStack) {
  pthread_attr_t attributes;
  pthread_attr_init(&attributes);
  pthread_attr_setstacksize(&attributes, kMiB);
  const auto answer_request = [](void* response) -> void* {
    std::string ranges = "-";
    for (int count = 0; count < 4000; ++count) ranges += ",-";
    *static_cast<std::string*>(response) =
        Router({}, {}).answer_request("GET / HTTP/1.1\r\nRange: bytes=" + ranges + "\r\n\r\n");
    return nullptr;
  };
  std::string response;
  pthread_t thread{};
  ASSERT_EQ(pthread_create(&thread, &attributes, answer_request, &response), 0);
  pthread_join(thread, nullptr);
  pthread_attr_destroy(&attributes);
  EXPECT_THAT(response, StartsWith("HTTP/1.1 404"));
}

TEST_F(ServerTest, RefusesAnOversizedRequest) {
  EXPECT_THAT(read_response(send_request(std::string(Server::kMaxRequestBytes, 'x'))),
              StartsWith("HTTP/1.1 431"));
}

TEST_F(ServerTest, ServesPastIncompleteRequestsAndThenClosesThem) {
  std::vector<tcp::socket> sockets;
  while (sockets.size() < 2 * get_descriptor_budget().http_connection_count)
    sockets.push_back(send_request("GET /"));
  EXPECT_THAT(run_request("GET /text"), StartsWith("HTTP/1.1 200"));
  asio::error_code error;  // The oldest connection is already closed.
  asio::write(sockets.front(), asio::buffer(std::string("text HTTP/1.1\r\n\r\n")), error);
  for (tcp::socket& socket : sockets) EXPECT_EQ(read_response(std::move(socket)), "");
}

TEST_F(ServerTest, FailsWhileTheCoreThreadDoesNotAnswer) {
  for (int count = 0; count < 20; ++count) EXPECT_THAT(run_request("GET /core"), StartsWith("HTTP/1.1 503"));
  EXPECT_EQ(core_context_.poll(), 1);

  core_context_.restart();
  start_core_thread();
  EXPECT_THAT(run_request("GET /core"), StartsWith("HTTP/1.1 200"));

  core_context_.stop();
  core_thread_.join();
  std::this_thread::sleep_for(kCoreQueryInterval);
  EXPECT_THAT(run_request("GET /core"), StartsWith("HTTP/1.1 503"));
}

TEST_F(ServerTest, BoundsTheRateOfReadsOnTheCoreThread) {
  start_core_thread();
  const TimePoint start_time = std::chrono::steady_clock::now();
  for (int count = 0; count < 1000; ++count) ASSERT_TRUE(query_.fetch_value({}));
  EXPECT_LE(read_count_, 1 + (std::chrono::steady_clock::now() - start_time) / kCoreQueryInterval);
}

}  // namespace
}  // namespace sitelog::http
