#include "model/protocol_model.h"

namespace sitelog::model {
namespace {

constexpr int kStepCount = 4000;

const std::vector<std::vector<Configuration>>& get_configurations_by_layout() {
  static const auto kConfigurations = [] {
    std::vector<std::vector<Configuration>> configurations;
    for (const std::vector<int>& layout :
         std::vector<std::vector<int>>{{4, 2}, {4, 2}, {3, 3}, {2, 2, 2}, {2, 2}, {1, 1, 1}}) {
      configurations.push_back(make_configurations(
          {layout}, {Rule::kDefault, Rule::kDefault, Rule::kOneRemote, Rule::kOneStandby}));
    }
    return configurations;
  }();
  return kConfigurations;
}

}  // namespace

ProtocolModel::ProtocolModel(std::uint64_t seed, Mutation mutation, EventCounts& event_counts)
    : random_(seed),
      mutation_(mutation),
      event_counts_(event_counts),
      configurations_(get_configurations_by_layout()[draw(get_configurations_by_layout().size())]),
      node_count_(configurations_.front().get_node_count()),
      all_nodes_(configurations_.front().get_all_nodes()) {
  View view{.configuration = draw_configuration(), .members = all_nodes_};
  view.voters = view.successors = view.eligible_nodes = all_nodes_ & ~make_set(0);
  if (const NodeSet voters = view.voters & (draw_set() | draw_set());
      view.configuration->satisfies_rule(0, voters)) {
    view.voters = view.successors = voters;
    if (draw(2) == 0) view.eligible_nodes = voters;
  }
  const bool has_mixed_levels = draw(3) == 0;
  for (int index = 0; index < node_count_; ++index) {
    Node& node = nodes_[index];
    node.acks_on_receive = has_mixed_levels && draw(2) == 0;
    view.tokens[index] = node.page.token = ++last_id_;
    view.directory_ids[index] = node.page.directory_id = node.disk.directory_id = ++last_id_;
    take_snapshot(index);
  }
  views_.push_back(view);
  nodes_[0].primary = Primary{.record = record_, .open_view_ids = {0}};
  nodes_[0].led_epoch = 1;
  has_slow_monitor_ = draw(4) == 0;
  has_misreads_ = draw(4) == 0;
  changes_configuration_ = draw(2) == 0;
}

std::string ProtocolModel::run_schedule() {
  using Model = ProtocolModel;
  struct Action {
    void (Model::*run)(int);
    int weight;
    int enabled_percent = 100;  // Of the schedules.
  };
  static const std::vector<Action> kActions = {
      {&Model::append_entry, 60},      {&Model::flush_log, 150},          {&Model::replicate_log, 400},
      {&Model::deliver_ack, 300},      {&Model::deliver_heartbeat, 30},   {&Model::start_barrier, 20},
      {&Model::issue_view, 30},        {&Model::request_view, 100},       {&Model::record_view, 30, 50},
      {&Model::deliver_record, 100},   {&Model::claim_epoch, 24},         {&Model::fence_node, 60},
      {&Model::choose_candidate, 40},  {&Model::copy_tail, 60},           {&Model::activate_epoch, 30},
      {&Model::crash_process, 2, 50},  {&Model::reboot_host, 2, 50},      {&Model::wipe_disk, 1, 50},
      {&Model::take_snapshot, 10},     {&Model::restore_snapshot, 3, 50}, {&Model::cut_power, 1, 50},
      {&Model::damage_entry, 4, 35},   {&Model::damage_end, 2, 25},       {&Model::scrub_log, 10},
      {&Model::repair_log, 30, 90},    {&Model::attest_node, 20, 50},     {&Model::partition_network, 6},
      {&Model::rebuild_record, 2, 25}, {&Model::upgrade_cluster, 1, 5},   {&Model::check_progress, 20},
      {&Model::check_quorums, 20},     {&Model::revert_reporter, 100, 25}};
  std::vector<int> cumulative_weights;
  int total_weight = 0;
  for (const Action& action : kActions) {
    if (draw(100) < action.enabled_percent) total_weight += action.weight << draw(4);
    cumulative_weights.push_back(total_weight);
  }
  for (; step_ < kStepCount && violation_.empty() && !has_no_copy_; ++step_) {
    const auto action = std::ranges::upper_bound(cumulative_weights, draw(total_weight));
    (this->*kActions[action - cumulative_weights.begin()].run)(draw(node_count_));
  }
  return violation_;
}

int ProtocolModel::draw_primary() {
  int index = draw(node_count_);
  for (int count = 0; count < node_count_ && !nodes_[index].primary; ++count)
    index = (index + 1) % node_count_;
  return index;
}

const Configuration* ProtocolModel::draw_configuration() {
  return &configurations_[draw(configurations_.size())];
}

int ProtocolModel::get_first_view_id(int epoch) const {
  return static_cast<int>(std::ranges::find(views_, epoch, &View::epoch) - views_.begin());
}

}  // namespace sitelog::model
