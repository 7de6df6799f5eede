// Engines at the real rates and sizes, on a simulated network and clock.
#pragma once

#include <gtest/gtest.h>

#include <deque>

#include "base/encoding.h"
#include "replication/receiver.h"
#include "simulator/scheduler.h"
#include "support/bandwidth_model.h"

namespace sitelog::replication {

using Flow = test_support::BandwidthModel::Flow;
using std::chrono_literals::operator""us;

class EngineFixture : public testing::Test {
 protected:
  struct Node final : EngineHost {
    Node(EngineFixture& owner, std::size_t own_index) : fixture(owner), index(own_index) {}

    TimePoint read_clock() const override { return fixture.get_now(); }
    void set_engine_timer(TimePoint time) override {
      fixture.scheduler_.schedule(time - read_clock(), [this] { engine.handle_timer(); });
    }
    void send_chunk(const std::string& peer, std::size_t flow_index, const ChunkHeader& header,
                    std::span<const SharedBytes> parts) override {
      std::string bytes(view_bytes(header));
      for (const SharedBytes& part : parts) bytes.append(part.get_view());
      const auto member = std::ranges::find(fixture.members_, peer, &rule::Member::name);
      fixture.transmit_chunk({index, static_cast<std::size_t>(member - fixture.members_.begin()), flow_index},
                             SharedBytes(std::move(bytes)));
    }

    EngineFixture& fixture;
    std::size_t index;
    Engine engine{*this, 32 * kMiB, /*seed=*/0};
    bool is_stopped = false;
    TimePoint resume_time;  // Chunks wait until then.
  };

  // Member 0 is in the first site. Sites are 4 ms apart.
  void create_nodes(const std::vector<std::size_t>& site_sizes) {
    for (std::size_t site = 0; site < site_sizes.size(); ++site) {
      for (std::size_t count = 0; count < site_sizes[site]; ++count) {
        members_.push_back({fmt::format("node{}", members_.size()), fmt::format("site{}", site)});
        nodes_.emplace_back(*this, nodes_.size());
      }
    }
    for (const Node& node : nodes_) announce_state(node.index, PeerState::kConnected);
    repeat_action(kTickInterval, [this] {
      for (Node& node : nodes_) {
        if (!node.is_stopped) node.engine.handle_tick();
      }
    });
  }

  void announce_state(std::size_t index, PeerState state) {
    for (Node& node : nodes_) {
      if (node.index != index) node.engine.handle_peer_state(members_[index].name, state);
    }
  }
  void kill_node(std::size_t index) {
    nodes_[index].is_stopped = true;
    scheduler_.schedule(2ms, [this, index] { announce_state(index, PeerState::kDisconnected); });
  }
  auto limit_rate(double megabits_per_second, std::function<bool(const Flow&)> is_selected,
                  bool is_per_flow = false) {
    return bandwidth_.add_bottleneck({megabits_per_second * 1e6 / 8, std::move(is_selected), is_per_flow});
  }
  bool is_cross_site(const Flow& flow) const {
    return members_[flow.sender].site != members_[flow.receiver].site;
  }
  Duration get_delay(const Flow& flow) const { return is_cross_site(flow) ? 2000us : 50us; }
  std::uint64_t count_bytes(const std::function<bool(const Flow&)>& is_selected) const {
    std::uint64_t total = 0;
    for (const auto& [flow, byte_count] : byte_counts_) total += is_selected(flow) ? byte_count : 0;
    return total;
  }
  TimePoint get_now() const { return scheduler_.get_time(); }
  void repeat_action(Duration interval, const std::function<void()>& action) {
    scheduler_.schedule(interval, [=, this] {
      action();
      repeat_action(interval, action);
    });
  }

  void transmit_chunk(const Flow& flow, const SharedBytes& bytes) {
    byte_counts_[flow] += bytes.size();
    TimePoint& arrival_time = arrival_times_[flow];
    arrival_time = std::max(arrival_time, bandwidth_.transmit_bytes(flow, bytes.size(), get_now()) +
                                              get_delay(flow) + random_.draw_skewed_duration(500us));
    scheduler_.schedule(arrival_time - get_now(), [this, flow, bytes] { deliver_chunk(flow, bytes); });
  }

  void deliver_chunk(const Flow& flow, const SharedBytes& bytes) {
    Node& node = nodes_[flow.receiver];
    if (get_now() < node.resume_time)
      return scheduler_.schedule(node.resume_time - get_now(), [=, this] { deliver_chunk(flow, bytes); });
    if (!node.is_stopped) node.engine.handle_chunk(members_[flow.sender].name, flow.index, bytes);
  }

  simulator::Random random_{1};
  simulator::Scheduler scheduler_;
  test_support::BandwidthModel bandwidth_;
  std::map<Flow, std::uint64_t> byte_counts_;
  std::map<Flow, TimePoint> arrival_times_;
  std::vector<rule::Member> members_;
  std::deque<Node> nodes_;
};

// An object whose bytes follow from their offsets.
struct PatternSource final : ByteSource {
  static SharedBytes make_bytes(std::uint64_t offset, std::uint64_t byte_count) {
    constexpr std::size_t kPeriodBytes = 251;
    static const SharedBytes kPattern = [] {
      std::string pattern(kMaxSubscriptionBytes + kPeriodBytes, '\0');
      for (std::size_t index = 0; index < pattern.size(); ++index)
        pattern[index] = static_cast<char>(index % kPeriodBytes);
      return SharedBytes(std::move(pattern));
    }();
    return kPattern.make_slice(offset % kPeriodBytes, byte_count);
  }

  Availability get_availability(const std::string&, const Object&, std::uint64_t offset) override {
    return offset < start_offset ? Availability{Availability::State::kTrimmed}
                                 : Availability{.end_offset = end_offset};
  }
  Parts read_cached(const Object&, std::uint64_t offset, std::uint64_t byte_count) override {
    return {make_bytes(offset, byte_count)};
  }
  void start_read(const Object&, std::uint64_t, std::uint64_t, ReadHandler) override {
    ADD_FAILURE() << "unexpected read";
  }
  void report_damage(const Object&, std::uint64_t offset) override { damaged_offset = offset; }

  std::uint64_t start_offset = 0;
  std::uint64_t end_offset = UINT64_MAX;
  std::optional<std::uint64_t> damaged_offset;
};

}  // namespace sitelog::replication
