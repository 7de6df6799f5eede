// Forwards IP packets between two new TUN devices with a fixed delay and independent random loss. Unlike the
// local cluster's TCP proxy, it exercises the kernel's congestion control and loss recovery.
// benchmarks/packet_loss.py moves the devices into network namespaces. Needs CAP_NET_ADMIN.
#include <fcntl.h>
#include <linux/if_tun.h>
#include <net/if.h>
#include <poll.h>
#include <sys/ioctl.h>
#include <sys/prctl.h>
#include <unistd.h>

#include <array>
#include <chrono>
#include <deque>
#include <iostream>
#include <random>
#include <string>
#include <system_error>
#include <thread>

namespace {

using Clock = std::chrono::steady_clock;

constexpr std::size_t kMaxPacketCount = 65536;  // In flight in one direction; further packets are dropped.
constexpr int kReadBatchCount = 32;

struct Packet {
  Clock::time_point delivery_time;
  std::string bytes;
};

int create_device(const std::string& name) {
  ifreq request{};
  request.ifr_flags = IFF_TUN | IFF_NO_PI;
  name.copy(request.ifr_name, IFNAMSIZ - 1);
  const int descriptor = open("/dev/net/tun", O_RDWR | O_NONBLOCK | O_CLOEXEC);
  if (descriptor < 0 || ioctl(descriptor, TUNSETIFF, &request) != 0) {
    throw std::system_error(errno, std::generic_category(), "cannot create the TUN device " + name);
  }
  return descriptor;
}

void wait_for_packet(int source, const std::deque<Packet>& packets) {
  using std::chrono_literals::operator""ms;
  const Clock::duration remaining = packets.empty() ? 100ms : packets.front().delivery_time - Clock::now();
  if (remaining <= Clock::duration::zero()) return;
  const auto nanoseconds = std::chrono::nanoseconds(remaining).count();
  const timespec timeout{nanoseconds / std::nano::den, nanoseconds % std::nano::den};
  pollfd request{source, POLLIN, 0};
  ppoll(&request, 1, &timeout, nullptr);
}

[[noreturn]] void forward_packets(int source, int target, Clock::duration delay, double loss_percent) {
  prctl(PR_SET_TIMERSLACK, 1);
  std::mt19937_64 random(static_cast<unsigned>(source));
  std::bernoulli_distribution is_lost(loss_percent / 100);
  std::array<char, 65536> buffer{};
  std::deque<Packet> packets;
  while (true) {
    wait_for_packet(source, packets);
    for (int count = 0; count < kReadBatchCount; ++count) {
      const ssize_t size = read(source, buffer.data(), buffer.size());
      if (size <= 0) break;
      if (is_lost(random) || packets.size() == kMaxPacketCount) continue;
      packets.push_back({Clock::now() + delay, {buffer.data(), static_cast<std::size_t>(size)}});
    }
    for (const auto now = Clock::now(); !packets.empty() && packets.front().delivery_time <= now;) {
      // A write fails only while the device is down, which is a lost packet.
      std::ignore = write(target, packets.front().bytes.data(), packets.front().bytes.size());
      packets.pop_front();
    }
  }
}

}  // namespace

int main(int argument_count, char** arguments) try {
  if (argument_count != 5) throw std::invalid_argument("usage: DEVICE DEVICE ROUND_TRIP_US LOSS_PERCENT");
  const std::chrono::microseconds delay(std::stoi(arguments[3]) / 2);
  const double loss_percent = std::stod(arguments[4]);
  const int first = create_device(arguments[1]);
  const int second = create_device(arguments[2]);
  std::cout << "ready" << std::endl;
  const std::jthread reverse(forward_packets, second, first, delay, loss_percent);
  forward_packets(first, second, delay, loss_percent);
} catch (const std::exception& error) {
  std::cerr << "packet_link: " << error.what() << '\n';
  return 1;
}
