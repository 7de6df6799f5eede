#include "node/client/gateway_link.h"

#include "node/client/io_thread.h"

namespace sitelog::node {

namespace link = frontend::link;

GatewayLink::GatewayLink(IoThread& thread, Session& session, FeatureLevel level)
    : thread_(&thread),
      session_(session),
      endpoint_(*this, thread.get_context().server, session.get_info().user, level) {}

bool GatewayLink::is_overloaded() const { return thread_->is_overloaded(); }

const StateSnapshot& GatewayLink::get_state() const { return thread_->get_state(); }

frontend::SessionMetrics& GatewayLink::get_counters() { return thread_->get_counters(); }

Pipeline& GatewayLink::open_pipeline(std::uint32_t client_index) {
  if (client_index >= clients_.size()) clients_.resize(client_index + 1);
  Client& client = clients_[client_index];
  if (!client.pipeline) {
    client.pipeline = std::make_unique<Pipeline>(*thread_, session_, client_index, endpoint_.get_level());
    client.pipeline->get_window() = client.idle_window;
    ++pipeline_count_;
  }
  schedule_client(client_index);
  return *client.pipeline;
}

void GatewayLink::add_request(const link::Request& header, std::unique_ptr<Request> request) {
  Pipeline& pipeline = open_pipeline(header.client_index);
  if (request->kind == Request::Kind::kWrite) {
    pipeline.get_window().set_backlog(header.backlog_bytes -
                                      std::min<std::size_t>(header.backlog_bytes, request->byte_count));
  }
  pipeline.add_request(std::move(request));
  pipeline.start_new_write();
}

void GatewayLink::add_refusal(std::uint32_t client_index, Request::Outcome outcome, link::Verdict verdict,
                              std::string_view reply) {
  thread_->count_outcome(outcome);
  Pipeline& pipeline = open_pipeline(client_index);
  std::string frame;
  link::write_frame(
      frame,
      link::Reply{
          .client_index = client_index, .window_bytes = pipeline.get_window_bytes(), .verdict = verdict},
      reply);
  pipeline.add_reply(frame);
}

void GatewayLink::cancel_reads(std::uint32_t client_index) {
  if (client_index < clients_.size() && clients_[client_index].pipeline)
    open_pipeline(client_index).stop_blocking();
}

void GatewayLink::schedule_client(std::uint32_t client_index) {
  if (!std::exchange(clients_[client_index].is_scheduled, true)) scheduled_indexes_.push_back(client_index);
}

void GatewayLink::dispatch_writes() {
  for (const std::uint32_t index : scheduled_indexes_) clients_[index].pipeline->dispatch_writes();
}

bool GatewayLink::advance_requests(std::string& output, std::size_t max_output_size) {
  endpoint_.report_state_change(output);
  schedule_ready_reads();
  // A client that has filled the output goes last in the next turn, so that it cannot starve the others.
  std::vector<std::uint32_t> served_indexes;
  current_indexes_.swap(scheduled_indexes_);
  for (const std::uint32_t index : current_indexes_) {
    Client& client = clients_[index];
    const std::size_t old_output_size = output.size();
    client.is_scheduled = client.pipeline->advance_requests(output, max_output_size);
    if (client.is_scheduled)
      (output.size() > old_output_size ? served_indexes : scheduled_indexes_).push_back(index);
    client.pipeline->start_new_write();
    update_client(index);
  }
  current_indexes_.clear();
  scheduled_indexes_.insert(scheduled_indexes_.end(), served_indexes.begin(), served_indexes.end());
  return !scheduled_indexes_.empty();
}

void GatewayLink::schedule_ready_reads() {
  const auto is_over = [&](const WaitSummary& waits) {
    return waits.is_any_over(thread_->get_context(), thread_->get_state(), thread_->get_time());
  };
  if (!is_over(waits_)) return;
  waits_ = {};
  for (const std::uint32_t index : waiting_indexes_) {
    if (clients_[index].is_scheduled) continue;
    const WaitSummary waits = clients_[index].pipeline->get_waits().value();
    is_over(waits) ? schedule_client(index) : waits_.add_waits(waits);
  }
}

void GatewayLink::discard_requests() {
  if (!std::exchange(is_discarding_, true)) {
    for (std::uint32_t index = 0; index < clients_.size(); ++index) {
      if (clients_[index].pipeline) schedule_client(index);
    }
  }
  for (const std::uint32_t index : std::exchange(scheduled_indexes_, {})) {
    clients_[index].is_scheduled = false;
    clients_[index].pipeline->discard_requests();
    update_client(index);
  }
}

bool GatewayLink::drop_largest_replies() {
  const auto largest =
      std::ranges::max_element(clients_, {}, [](const Client& client) { return client.usage.buffer_bytes; });
  if (largest == clients_.end() || !largest->pipeline || !largest->pipeline->drop_large_replies())
    return false;
  const auto index = static_cast<std::uint32_t>(largest - clients_.begin());
  schedule_client(index);
  update_client(index);
  return true;
}

void GatewayLink::update_client(std::uint32_t client_index) {
  Client& client = clients_[client_index];
  if (const auto waits = client.is_scheduled ? std::nullopt : client.pipeline->get_waits()) {
    waiting_indexes_.insert(client_index);
    waits_.add_waits(*waits);
  } else if (!waiting_indexes_.empty()) {
    waiting_indexes_.erase(client_index);
  }
  const Pipeline::Usage usage = client.pipeline->get_usage();
  usage_.replace_part(std::exchange(client.usage, usage), usage);
  if (!client.pipeline->is_empty()) return;
  client.idle_window = client.pipeline->get_window();
  client.pipeline.reset();
  --pipeline_count_;
}

WaitSummary GatewayLink::get_waits() const {
  WaitSummary waits = waits_;
  if (const auto version = endpoint_.get_reported_state_version())
    waits.add_waits({.state_version = *version});
  return waits;
}

}  // namespace sitelog::node
