"""What the checks report."""

from dataclasses import dataclass

from ..history import Operation


@dataclass(frozen=True)
class Violation:
    # The name of a check in README.md.
    check: str
    detail: str


def describe_operation(operation: Operation) -> str:
    after = "" if operation.after_position is None else f"AFTER {operation.after_position} "
    commands = "; ".join(" ".join(argument[:24] for argument in command) for command in operation.commands)
    return (f"[{operation.node} {operation.connection}{' READONLY' if operation.is_readonly else ''} "
            f"{operation.invoke_time:.4f}..{operation.return_time:.4f}] {after}{commands} "
            f"-> {str(operation.reply)[:400]} (POSITION {operation.session_position})")
