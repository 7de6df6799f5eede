"""What the checks report. README.md in the parent directory lists their names."""

import collections

from ..checker.violation import Violation

MAX_REPORTED_COUNT = 3  # For each check.


class Verdict:
    def __init__(self):
        self.violations, self.counts = [], collections.Counter()

    def add_violation(self, check, detail, operation=None):
        fields = vars(operation) if operation else {}
        texts = [f"{name}={repr(value)[:700]}" for name, value in fields.items()
                 if value and name not in ("pages", "watch", "watch_read")]
        self.violations.append(Violation(check, " ".join([detail, *texts])))

    def format_report(self):
        lines = ["; ".join(f"{name}={count}" for name, count in sorted(self.counts.items()))]
        check_counts = collections.Counter()
        for violation in self.violations:
            check_counts[violation.check] += 1
            if check_counts[violation.check] <= MAX_REPORTED_COUNT:
                lines.append(f"VIOLATION {violation.check}: {violation.detail}")
        return "\n".join([*lines, f"violations: {dict(check_counts)}"])
