#include "frontend/link_reply.h"

#include <algorithm>

namespace sitelog::frontend {
namespace {

using execution::Request;
using execution::Step;
using link::Verdict;

bool is_reply_complete(const Request& request) {
  return std::ranges::none_of(request.steps,
                              [](const Step& step) { return step.reply.get_missing_payload() != nullptr; });
}

Verdict classify_request(const Request& request, const consensus::ServingState& state,
                         FeatureLevel link_level) {
  if (request.outcome == Request::Outcome::kSucceeded || request.outcome == Request::Outcome::kAborted)
    return Verdict::kAnswered;
  if (request.lacks_log && link_level >= link::kResultLevel)
    return request.outcome == Request::Outcome::kFailed ? Verdict::kTrimmed : Verdict::kUnreadable;
  if (!request.is_executed && request.outcome == Request::Outcome::kUnknown &&
      link_level >= link::kResultLevel)
    return Verdict::kRefusedRetry;
  if (!request.is_executed) return classify_refusal(request.outcome, state);
  // A lone write that lacks a payload is a TRANSFER.RESOLVE, which the gateway resends without its reply.
  if (request.outcome != Request::Outcome::kUnknown || (request.is_exec && !is_reply_complete(request)))
    return Verdict::kUnknown;
  return request.is_logged ? Verdict::kUnconfirmed : Verdict::kUnlogged;
}

}  // namespace

Verdict classify_refusal(Request::Outcome outcome, const consensus::ServingState& state) {
  using enum Request::Outcome;
  switch (outcome) {
    case kBusy:
    case kNoQuorum:
    case kUnknown:  // An earlier attempt's record is unconfirmed.
      return Verdict::kRefused;
    case kReadOnly:
      return Verdict::kMisrouted;
    case kRedirected:
      return state.is_primary ? Verdict::kRefused : Verdict::kMisrouted;
    case kOutOfOrder:
      return Verdict::kOutOfOrder;
    case kWouldSplit:
      return Verdict::kWouldSplit;
    case kTooLarge:
      return Verdict::kTooLarge;
    case kVoidPosition:
      return Verdict::kVoidPosition;
    case kUnknownCursor:
      return Verdict::kUnknownCursor;
    case kSucceeded:
    case kAborted:
    case kFailed:
      break;
  }
  return Verdict::kFailed;
}

void write_link_reply(std::string& output, link::Reply header, Request& request,
                      const consensus::ServingState& state, FeatureLevel link_level) {
  header.verdict = classify_request(request, state, link_level);
  header.is_immutable = request.is_immutable && link_level >= link::kResultLevel;
  if (header.verdict == Verdict::kUnconfirmed || header.verdict == Verdict::kUnlogged) {
    header.position = request.unconfirmed_position;
    if (is_reply_complete(request)) request.restore_result();
  }
  const std::size_t offset = link::start_frame(output, header);
  if (header.verdict == Verdict::kTrimmed) output += view_bytes(request.read->retained_lsn);
  request.write_reply(output, header.position);
  link::finish_frame(output, offset);
}

}  // namespace sitelog::frontend
