// The CPU time that the kernel takes for what a transfer cannot avoid: copies through TCP and into a file,
// one request and reply, and a wake-up. Usage: transfer_floor_benchmark DIRECTORY
#include <fmt/format.h>

#include <asio/connect.hpp>
#include <asio/io_context.hpp>
#include <asio/ip/tcp.hpp>
#include <asio/read.hpp>
#include <asio/write.hpp>
#include <ctime>
#include <thread>

#include "base/types.h"
#include "env/buffer_pool.h"
#include "env/file_system.h"

namespace sitelog {
namespace {

using asio::ip::tcp;

constexpr std::size_t kTransferBytes = 2037;
constexpr std::size_t kChunkBytes = 256 * kKiB;
constexpr std::size_t kSegmentBytes = 64 * kMiB;
constexpr std::size_t kTotalBytes = 1 * kGiB;
constexpr std::size_t kExchangeCount = 10'000;

template <class Body>
void report_cpu_time(std::string_view name, std::size_t operation_count, Body body) {
  const std::clock_t start_time = std::clock();  // Of all threads.
  body();
  const double time_us = 1e6 * static_cast<double>(std::clock() - start_time) / CLOCKS_PER_SEC;
  fmt::print("{}={:.2f}us ", name, time_us / static_cast<double>(operation_count));
}

void write_segments(const std::filesystem::path& directory, std::string_view chunk) {
  for (std::size_t index = 0; index < kTotalBytes / kSegmentBytes; ++index) {
    const auto file = get_or_throw(env::get_posix_file_system().open_file(
        directory / std::to_string(index), env::OpenMode::kCreate, env::Caching::kDirect));
    get_or_throw(file->allocate(kSegmentBytes));
    for (std::size_t offset = 0; offset < kSegmentBytes; offset += chunk.size()) {
      get_or_throw(file->write(offset, chunk));
      file->sync_or_abort();
    }
  }
}

void measure_floor(const std::filesystem::path& directory) {
  const std::shared_ptr<char> chunk = env::allocate_aligned(kChunkBytes);
  std::fill_n(chunk.get(), kChunkBytes, 'x');
  std::filesystem::create_directory(directory);
  report_cpu_time("file_copy", kTotalBytes / kTransferBytes, [&] {
    write_segments(directory, {chunk.get(), kChunkBytes});
  });
  std::filesystem::remove_all(directory);

  asio::io_context io_context;
  tcp::acceptor acceptor(io_context, {asio::ip::address_v4::loopback(), 0});
  tcp::socket client(io_context);
  client.connect(acceptor.local_endpoint());
  tcp::socket server = acceptor.accept();
  for (tcp::socket* socket : {&client, &server}) socket->set_option(tcp::no_delay(true));
  std::string received(kSegmentBytes, '\0');  // As large as the log's cache.
  const auto send = [&](tcp::socket& socket, std::size_t size) {
    asio::write(socket, asio::buffer(chunk.get(), size));
  };
  const auto receive = [&](tcp::socket& socket, std::size_t offset, std::size_t size) {
    asio::read(socket, asio::buffer(&received[offset % kSegmentBytes], size));
  };

  report_cpu_time("tcp_copy", kTotalBytes / kTransferBytes, [&] {
    const std::jthread sender([&] {
      for (std::size_t offset = 0; offset < kTotalBytes; offset += kChunkBytes) send(client, kChunkBytes);
    });
    for (std::size_t offset = 0; offset < kTotalBytes; offset += kChunkBytes)
      receive(server, offset, kChunkBytes);
  });
  // A server makes half of these calls.
  report_cpu_time("request_and_reply", 2 * kExchangeCount, [&] {
    for (std::size_t count = 0; count < kExchangeCount; ++count) {
      send(client, kTransferBytes);
      receive(server, 0, kTransferBytes);
      send(server, 1);
      receive(client, 0, 1);
    }
  });
  report_cpu_time("message_with_wake_up", 2 * kExchangeCount, [&] {
    const std::jthread echo([&] {
      for (std::size_t count = 0; count < kExchangeCount; ++count) {
        receive(server, 0, 1);
        send(server, 1);
      }
    });
    for (std::size_t count = 0; count < kExchangeCount; ++count) {
      send(client, 1);
      receive(client, kChunkBytes, 1);
    }
  });
  fmt::print("\n");
}

}  // namespace
}  // namespace sitelog

int main(int argument_count, char** arguments) try {
  if (argument_count != 2) throw std::runtime_error("usage: transfer_floor_benchmark DIRECTORY");
  sitelog::measure_floor(std::filesystem::path(arguments[1]) / fmt::format("sitelog-floor-{}", getpid()));
} catch (const std::exception& error) {
  fmt::print(stderr, "{}\n", error.what());
  return 1;
}
