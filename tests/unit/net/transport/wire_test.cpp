// Tests the acceptor against hand-written frames.
#include "net/transport/wire.h"

#include <asio/connect.hpp>
#include <asio/write.hpp>

#include "net/address.h"
#include "transport_fixture.h"

namespace sitelog::net {
namespace {

using Socket = Stream::Socket;

std::string make_frame(FrameKind kind, std::string_view body = {}) {
  return std::string(encode_header(FrameHeader{kind, static_cast<std::uint32_t>(body.size())})).append(body);
}

std::string make_compressed_frame(std::uint32_t byte_count, std::string_view block) {
  return make_frame(FrameKind::kCompressedBulk, std::string(encode_header(byte_count)).append(block));
}

class WireTest : public TransportFixture {
 protected:
  WireTest() { acceptor_.start(config_, dialer_); }

  Socket connect_socket(std::string_view first_bytes) {
    Socket socket(dialer_.io_context);
    asio::connect(socket, get_or_throw(resolve_address(acceptor_.process.peer_address)));
    asio::write(socket, asio::buffer(first_bytes));
    return socket;
  }

  [[nodiscard]] bool run_until_closed(Socket& socket) {
    socket.non_blocking(true);
    return run_until([&] {
      std::array<char, 1024> buffer{};
      asio::error_code error;
      socket.read_some(asio::buffer(buffer), error);
      return error && error != asio::error::would_block;
    });
  }

  HelloReply read_hello_reply(Socket& socket) {
    EXPECT_TRUE(run_until([&] { return socket.available() != 0; }));
    std::string frame(socket.available(), '\0');
    socket.read_some(asio::buffer(frame));
    return get_or_throw(parse_hello_reply(FrameKind::kHelloReply, frame.substr(sizeof(FrameHeader))));
  }

  // The acceptor probes the address of a session's source, so a transport without peers listens there.
  std::uint64_t fetch_dialer_transport_id() {
    if (!dialer_.transport)
      dialer_.transport =
          get_or_throw(Transport::create(dialer_.io_context, config_, dialer_.process, dialer_));
    Socket socket(dialer_.io_context);
    asio::connect(socket, get_or_throw(resolve_address(dialer_.process.peer_address)));
    asio::write(socket, asio::buffer(make_frame(FrameKind::kHello)));
    return read_hello_reply(socket).transport_id();
  }

  // Requests a session under the dialer's name and address, as a clone of its host does.
  HelloReply request_session_as_clone() {
    Hello hello =
        make_hello(Hello::PURPOSE_SESSION,
                   {.name = "a", .peer_address = dialer_.process.peer_address, .transport_id = 1}, "b");
    hello.set_connection_count(1 + kFlowCount);
    Socket socket = connect_socket(make_frame(FrameKind::kHello, hello.SerializeAsString()));
    return read_hello_reply(socket);
  }

  // Returns one message connection and the flows.
  std::vector<Socket> open_session() {
    std::vector<Socket> sockets;
    Hello hello = make_hello(Hello::PURPOSE_SESSION, {"a", dialer_.process.peer_address}, "b");
    hello.set_transport_id(fetch_dialer_transport_id());
    hello.set_session_id(++session_count_);
    hello.set_connection_count(1 + kFlowCount);
    for (unsigned index = 0; index < hello.connection_count(); ++index) {
      hello.set_connection_index(index);
      sockets.push_back(connect_socket(make_frame(FrameKind::kHello, hello.SerializeAsString())));
      EXPECT_TRUE(run_until([&] { return sockets.back().available() != 0; }));
    }
    EXPECT_NE(acceptor_.get_state(), PeerState::kConnected) << "the replies are not confirmed yet";
    for (Socket& socket : sockets) asio::write(socket, asio::buffer(make_frame(FrameKind::kKeepalive)));
    EXPECT_TRUE(run_until([&] { return acceptor_.get_state() == PeerState::kConnected; }));
    return sockets;
  }

  std::uint64_t session_count_ = 0;
};

TEST_F(WireTest, IncompleteBulkDoesNotBlockAnotherFlow) {
  auto sockets = open_session();
  const std::string frame = make_frame(FrameKind::kBulk, "bytes");
  asio::write(sockets[1], asio::buffer(frame, frame.size() - 1));
  asio::write(sockets[2], asio::buffer(frame));
  ASSERT_TRUE(run_until([&] { return acceptor_.bulks.size() == 1; }));
  EXPECT_EQ(acceptor_.bulks[0].first, 1);
  EXPECT_EQ(acceptor_.bulks[0].second.get_view(), "bytes");
}

TEST_F(WireTest, MalformedFrameEndsWholeSessionBeforeNextFrame) {
  for (const std::string& bytes :
       {make_frame(FrameKind::kCompressedBulk, "x"), make_frame(FrameKind::kRpcRequest),
        make_compressed_frame(100, "not LZ4"), make_compressed_frame(UINT32_MAX, "x")}) {
    auto sockets = open_session();
    asio::write(sockets[1], asio::buffer(bytes + make_frame(FrameKind::kBulk, "valid")));
    ASSERT_TRUE(run_until_closed(sockets[0]));
    EXPECT_NE(acceptor_.get_state(), PeerState::kConnected);
    EXPECT_TRUE(acceptor_.bulks.empty());
  }
}

TEST_F(WireTest, RefusesCloneWhileTheOriginalIsDown) {
  EXPECT_THAT(request_session_as_clone().error(), testing::HasSubstr("does not reach the process"));
}

TEST_F(WireTest, RefusesCloneWhileTheOriginalIsSilent) {
  dialer_.start(config_, acceptor_);
  dialer_.is_paused = true;
  EXPECT_THAT(request_session_as_clone().error(), testing::HasSubstr("does not reach the process"));
  dialer_.is_paused = false;
  EXPECT_TRUE(run_until_connected());
}

TEST_F(WireTest, RefusesCloneWithoutEndingTheSessionOfTheOriginal) {
  dialer_.start(config_, acceptor_);
  ASSERT_TRUE(run_until_connected());
  acceptor_.states = {PeerState::kConnected};
  EXPECT_THAT(request_session_as_clone().error(), testing::HasSubstr("does not reach the process"));
  EXPECT_THAT(acceptor_.states, testing::ElementsAre(PeerState::kConnected));
}

TEST_F(WireTest, NamesBothVersionsInRejection) {
  Hello hello = make_hello(Hello::PURPOSE_PROBE, {"a"}, "b");
  hello.set_protocol_version(999);
  Socket socket = connect_socket(make_frame(FrameKind::kHello, hello.SerializeAsString()));
  ASSERT_TRUE(run_until([&] { return socket.available() != 0; }));
  std::string reply(socket.available(), '\0');
  socket.read_some(asio::buffer(reply));
  EXPECT_THAT(reply, testing::HasSubstr("protocol_version is 999, expected 5"));
}

TEST_F(WireTest, ClosesInvalidAndIdleConnectionsWithoutHarmingSession) {
  dialer_.start(config_, acceptor_);
  ASSERT_TRUE(run_until_connected());
  acceptor_.states = {PeerState::kConnected};
  std::mt19937_64 random(1);
  std::vector<Socket> sockets;
  for (const std::string& bytes :
       {std::string(), std::string("GET / HTTP/1.1\r\n\r\n"), make_frame(FrameKind::kKeepalive),
        make_frame(FrameKind::kMessage, "unauthenticated"), make_frame(FrameKind::kHello, "\xff\xff")}) {
    sockets.push_back(connect_socket(bytes));
  }
  for (int index = 0; index < 300; ++index) {
    sockets.push_back(connect_socket(make_frame(FrameKind::kHello, make_random_bytes(random, random() % 8))));
  }
  for (Socket& socket : sockets) ASSERT_TRUE(run_until_closed(socket));
  EXPECT_THAT(acceptor_.states, testing::ElementsAre(PeerState::kConnected));
  EXPECT_TRUE(acceptor_.messages.empty());
}

}  // namespace
}  // namespace sitelog::net
