"""Describes the load that a run really carried. Judges nothing."""

from itertools import pairwise
from statistics import median

from ..history import History
from .rejoin_check import find_absences
from .replay import Replay
from .replication_checks import get_confirmations

REPORTED_GAP_COUNT = 5
REPORTED_ABSENCE_COUNT = 3


def summarize_load(history: History, replay: Replay) -> str:
    times = sorted(origin.return_time for _, origin in get_confirmations(replay)) or [0.0]
    gaps = sorted(((later - earlier, earlier - times[0]) for earlier, later in pairwise(times)), reverse=True)
    lines = [f"longest gaps in {times[-1] - times[0]:.0f} s, promised or not: " + ", ".join(
        f"{seconds:.1f} s at {offset:.0f} s" for seconds, offset in gaps[:REPORTED_GAP_COUNT])]
    absences = sorted(find_absences(history), key=lambda item: -item.undisturbed_seconds / item.limit_seconds)
    lines.extend(absence.format_description() for absence in absences[:REPORTED_ABSENCE_COUNT])
    for rate in sorted({bench_round.offered_rate for bench_round in history.bench_rounds}):
        rounds = [bench_round for bench_round in history.bench_rounds if bench_round.offered_rate == rate]
        rates = [item.confirmed_rate for item in rounds]
        lines.append(f"{len(rounds)} rounds offered {rate}/s, confirmed a median of {median(rates):.0f}/s, "
                     f"at most {max(rates):.0f}/s; {sum(item.confirmed_count for item in rounds)} transfers, "
                     f"{sum(item.error_count for item in rounds)} unanswered, "
                     f"paused for {sum(item.paused_seconds for item in rounds):.0f} s")
    return "\n".join(lines)
