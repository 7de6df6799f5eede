// A Primary whose standbys, monitors and etcd are scripted.
#pragma once

#include <gmock/gmock.h>

#include <map>

#include "consensus/record/record.h"
#include "consensus/replica/primary.h"
#include "unit/consensus/fake_node.h"

namespace sitelog::consensus {

class PrimaryFixture : public testing::Test {
 protected:
  using Names = std::vector<std::string>;
  static constexpr std::uint64_t kClaimId = 77;
  static constexpr std::uint64_t kBytesPerTick = 1'600'000;  // 80 MB/s.

  struct ScriptedStandby {
    std::uint64_t token = 0;
    Duration delay{};  // It acknowledges the log that was appended this long ago.
    bool is_answering = true;
    bool has_disk_fault = false;
    bool saves_views = true;
    std::uint64_t view_sequence = kActivationViewSequence;
    Heartbeat heartbeat;  // The last one sent to it.
    Names sources;        // Each that it was told in turn.
  };

  struct RecordingNode final : FakeNode {
    void send_message(const std::string& peer, const PeerMessage& message) override {
      if (!message.has_heartbeat()) return;
      ScriptedStandby& standby = standbys.at(peer);
      standby.heartbeat = message.heartbeat();
      const std::string& source = standby.heartbeat.sources().source();
      if (standby.sources.empty() || standby.sources.back() != source) standby.sources.push_back(source);
    }
    void complete_barrier(std::uint64_t sequence) override { completed_barrier = sequence; }

    std::map<std::string, ScriptedStandby> standbys;
    std::uint64_t completed_barrier = 0;
  };

  // The first of `names` is the primary. A node's site is its name without the last character.
  void start_primary(const Names& names = {"main1", "main2", "main3", "main4", "dr1", "dr2"}) {
    std::vector<NodeIdentity> identities;
    for (const std::string& name : names) {
      config::NodeConfig& node = config_.nodes.emplace_back();
      node.name = name;
      node.site = name.substr(0, name.size() - 1);
      identities.emplace_back().set_token(++last_token_);
      if (name != names.front()) node_.standbys[name].token = last_token_;
    }
    record_ = get_or_throw(make_initial_record(config_, 1));
    record_.set_primary(names.front());
    record_.set_epoch(1);
    record_.add_history()->set_epoch(1);
    record_.mutable_history(0)->set_claim_id(kClaimId);
    const Membership& membership = membership_.emplace(Membership::load(record_));
    *record_.mutable_view() = make_activation_view(membership.get_rule().get_members(), Epoch{1}, Lsn{}, 0,
                                                   membership.get_all_nodes(), 0, identities);
    page_.record_saved_state(/*promised_epoch=*/1, Epoch{1}, Lsn::max(), kActivationViewSequence);
    engine_.join_epoch(Epoch{1}, membership.get_rule().get_members(), 0);
    primary_.emplace(config_, membership, record_, page_, node_, node_, engine_, 0, now_);
  }

  Primary& get_primary() { return primary_.value(); }
  ScriptedStandby& get_standby(const std::string& name) { return node_.standbys.at(name); }
  Lsn get_commit_lsn() { return get_primary().get_progress().commit_lsn; }
  const View& get_view() { return get_primary().get_newest_view(); }
  int count_open_views() { return get_primary().make_status().open_views_size(); }
  Names get_names(bool (ViewNode::*has_role)() const) {
    Names names;
    for (const ViewNode& node : get_view().nodes()) {
      if ((node.*has_role)()) names.push_back(node.name());
    }
    return names;
  }
  Names get_voters() { return get_names(&ViewNode::is_voter); }
  Names get_successors() { return get_names(&ViewNode::is_successor); }
  Names get_eligible() { return get_names(&ViewNode::is_eligible); }

  void set_answering(const Names& names, bool is_answering) {
    for (const std::string& name : names) get_standby(name).is_answering = is_answering;
  }
  void reboot_standby(const std::string& name) { get_standby(name).token = ++last_token_; }

  replication::Ack make_ack(const ScriptedStandby& standby) const {
    const Lsn delay_lsn{kBytesPerTick * static_cast<std::uint64_t>(standby.delay / kTickInterval)};
    replication::Ack ack;
    ack.set_epoch(1);
    ack.set_claim_id(kClaimId);
    ack.set_token(standby.token);
    ack.set_incarnation(standby.token);
    ack.set_received_lsn(node_.end.lsn - delay_lsn);
    ack.set_flushed_lsn(ack.received_lsn());
    ack.set_replayed_lsn(ack.received_lsn());
    ack.set_barrier_sequence(standby.heartbeat.barrier_sequence());
    ack.set_view_sequence(standby.view_sequence);
    ack.set_has_disk_fault(standby.has_disk_fault);
    return ack;
  }

  void run_load(Duration duration) {
    Primary& primary = get_primary();
    for (const TimePoint end_time = now_ + duration; now_ < end_time; now_ += kTickInterval) {
      node_.end.lsn = node_.end.lsn + kBytesPerTick;
      for (auto& [name, standby] : node_.standbys) {
        if (!standby.is_answering) continue;
        const View& view = standby.heartbeat.view();
        if (standby.saves_views && make_ack(standby).flushed_lsn() >= view.commit_lsn())
          standby.view_sequence = std::max(standby.view_sequence, view.sequence());
        primary.handle_ack(name, make_ack(standby), now_);
      }
      if (is_etcd_answering_) etcd_answer_time_ = now_;
      const Names voters = get_voters();
      primary.supervise_epoch({"", has_active_monitor_, etcd_answer_time_}, now_);
      if (get_voters() != voters) ++voter_change_count_;
      if (!primary.get_write_refusal().empty()) last_refusal_ = primary.get_write_refusal();
      if (is_etcd_answering_ && has_active_monitor_) {
        *record_.mutable_view() = get_view();
        primary.adopt_record(record_);
      }
      primary.update_commit(now_);
    }
  }

  // Whether log that is appended from now on commits within 100 ms.
  bool is_committing() {
    const Lsn end_lsn = node_.end.lsn;
    run_load(100ms);
    return get_commit_lsn() > end_lsn;
  }

  config::Config config_;
  ClusterRecord record_;
  RecordingNode node_;
  MemoryBootPageStorage page_storage_;
  BootPage page_{page_storage_, {}};
  TimePoint now_{1000s};
  bool has_active_monitor_ = true;
  bool is_etcd_answering_ = true;
  std::string last_refusal_;
  int voter_change_count_ = 0;

 private:
  replication::Engine engine_{node_, config_.replication.window_bytes, /*seed=*/0};
  std::optional<Membership> membership_;
  std::optional<Primary> primary_;
  std::optional<TimePoint> etcd_answer_time_;
  std::uint64_t last_token_ = 0;
};

}  // namespace sitelog::consensus
