#include "frontend/link_reply.h"

#include <algorithm>

namespace sitelog::frontend {
namespace {

using execution::Request;
using execution::Step;
using link::Verdict;

Verdict classify_request(const Request& request, const consensus::ServingState& state) {
  if (request.outcome == Request::Outcome::kSucceeded || request.outcome == Request::Outcome::kAborted)
    return Verdict::kAnswered;
  if (!request.is_executed) return classify_refusal(request.outcome, state);
  if (request.outcome != Request::Outcome::kUnknown) return Verdict::kUnknown;  // Its reply is lost.
  if (!request.is_logged) return Verdict::kUnlogged;
  const bool is_reply_complete = std::ranges::none_of(
      request.steps, [](const Step& step) { return step.reply.get_missing_payload() != nullptr; });
  return is_reply_complete ? Verdict::kUnconfirmed : Verdict::kUnknown;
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
                      const consensus::ServingState& state) {
  header.verdict = classify_request(request, state);
  if (header.verdict == Verdict::kUnconfirmed) {
    header.position = request.position = request.unconfirmed_position;
    request.reply.clear();
  }
  const std::size_t offset = link::start_frame(output, header);
  request.write_reply(output, header.position);
  link::finish_frame(output, offset);
}

}  // namespace sitelog::frontend
