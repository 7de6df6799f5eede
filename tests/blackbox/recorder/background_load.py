"""Runs `sitelog bench` in rounds, beside the recorded clients."""

import json
import random
import signal
import subprocess
import time
from collections.abc import Callable
from dataclasses import dataclass
from threading import Event

from ..command_line import COMMAND_TIMEOUT_SECONDS, CommandLine
from ..history import BenchRound, HistoryWriter, Probe

ROUND_SECONDS = 10
POLL_SECONDS = 0.1
TRANSFER_OVERHEAD_BYTES = 200


@dataclass(frozen=True)
class Load:
    client_count: int = 3
    # Actions per second that each client sends to the primary. Most are one to eight operations.
    client_rate: int = 300
    bench_rate: int = 0
    bench_payload_bytes: int = 200
    # Further arguments of `sitelog bench`.
    bench_arguments: tuple[str, ...] = ()
    # Each round offers `burst_rate` instead of `bench_rate` with probability `burst_probability`.
    burst_rate: int = 120_000
    burst_probability: float = 0.0
    # `sitelog bench` is paused while the reference log is further behind, so that it is not trimmed unread.
    maximum_reference_lag_bytes: int | None = None
    # Actions per second that each client sends through the gateway.
    gateway_rate: int = 0

    def get_log_bytes_per_second(self) -> int:
        return self.bench_rate * (self.bench_payload_bytes + TRANSFER_OVERHEAD_BYTES)

    def get_peak_log_bytes_per_second(self) -> int:
        peak_rate = max(self.bench_rate, self.burst_rate if self.burst_probability > 0 else 0)
        return peak_rate * (self.bench_payload_bytes + TRANSFER_OVERHEAD_BYTES)


class BackgroundLoad:
    def __init__(self, command_line: CommandLine, writer: HistoryWriter, load: Load,
                 get_reference_lag_bytes: Callable[[], int]) -> None:
        self._command_line = command_line
        self._writer = writer
        self._load = load
        self._get_reference_lag_bytes = get_reference_lag_bytes

    def run_rounds(self, generator: random.Random, stop_event: Event) -> None:
        while self._load.bench_rate > 0 and not stop_event.wait(0.2):
            is_burst = generator.random() < self._load.burst_probability
            self._run_round(self._load.burst_rate if is_burst else self._load.bench_rate)

    def _run_round(self, rate: int) -> None:
        """A round that starts during an outage prints no report. Only a wrong answer fails the probe."""
        command = [str(self._command_line.binary), "bench", "--config", str(self._command_line.config_file),
                   "--json", "--rate", str(rate), "--accounts", "100", "--seconds", str(ROUND_SECONDS),
                   "--connections", "8", "--payload-bytes", str(self._load.bench_payload_bytes),
                   "--allow-real-accounts", *self._load.bench_arguments]
        start_time, paused_seconds, output = time.monotonic(), 0.0, None
        with subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL) as process:
            while output is None and time.monotonic() < start_time + COMMAND_TIMEOUT_SECONDS + paused_seconds:
                try:
                    output, _ = process.communicate(timeout=POLL_SECONDS)
                except subprocess.TimeoutExpired:
                    paused_seconds += self._pause_while_reference_lags(process)
            process.kill()
        if output is None:
            detail = f"{command} timed out after {COMMAND_TIMEOUT_SECONDS} s"
            self._writer.append_record(Probe("bench", False, detail))
        elif output.strip():
            report = json.loads(output)
            self._writer.append_record(Probe("bench", report["wrong_count"] == 0, json.dumps(report)))
            self._writer.append_record(BenchRound(
                start_time, time.monotonic(), rate, report["confirmed_per_second"], report["confirmed_count"],
                report["error_count"], paused_seconds))

    def _pause_while_reference_lags(self, process: "subprocess.Popen[bytes]") -> float:
        """Returns the duration of the pause in seconds, which is at most one round."""
        maximum_lag_bytes = self._load.maximum_reference_lag_bytes
        if maximum_lag_bytes is None or self._get_reference_lag_bytes() <= maximum_lag_bytes:
            return 0.0
        start_time = time.monotonic()
        process.send_signal(signal.SIGSTOP)
        while (self._get_reference_lag_bytes() > maximum_lag_bytes / 2
               and time.monotonic() < start_time + ROUND_SECONDS):
            time.sleep(POLL_SECONDS)
        process.send_signal(signal.SIGCONT)
        return time.monotonic() - start_time
