"""Edits that make a correct history look like that of a specific bug. Each names the check that must fail."""

from collections import Counter
from collections.abc import Callable
from dataclasses import replace

from .checker.coverage import get_condition, has_large_value
from .history import (EXPIRED_DIGEST, Backup, ClusterCommand, History, Interval, LogEntry, Operation, Probe,
                      Reply, RestoredRead, StatusSample)
from .replies import get_error_code, has_expired, is_result, parse_map, parse_position

Mutation = Callable[[History], None]
EXPECTED_CHECKS: dict[Mutation, str] = {}


def expect_check(check: str) -> Callable[[Mutation], Mutation]:
    def register_mutation(mutation: Mutation) -> Mutation:
        EXPECTED_CHECKS[mutation] = check
        return mutation
    return register_mutation


def find_results(history: History, name: str) -> list[Operation]:
    """Returns the `name` commands outside MULTI that returned neither an error nor nil, oldest first."""
    return sorted((operation for operation in history.operations
                   if not operation.is_transaction and operation.commands[0][0] == name
                   and operation.reply is not None and get_error_code(operation.reply) is None),
                  key=lambda operation: operation.invoke_time)


def find_single_transfers(history: History) -> list[Operation]:
    """Returns the committed transfers whose id only one write names."""
    attempt_counts = Counter(command[1] for operation in history.operations for command in operation.commands
                             if command[0] in ("TRANSFER", "TRANSFER.RESOLVE"))
    return [operation for operation in find_results(history, "TRANSFER")
            if attempt_counts[operation.commands[0][1]] == 1]


def find_plain_sets(history: History) -> list[Operation]:
    """Returns the SETs that write in every state. A lost conditional one can fail other checks instead."""
    return [write for write in find_results(history, "SET")
            if len(write.commands[0]) == 3 and write.deadline_ms is None]


def find_entry(history: History, position: str) -> LogEntry:
    return next(entry for entry in history.log_entries if entry.position == position)


def append_entry(history: History, changes: list[Reply]) -> None:
    epoch, lsn = parse_position(history.log_entries[-1].position)
    history.log_entries.append(LogEntry(f"{epoch}-{lsn + 1000}", "mutated", changes,
                                        time_us=history.log_entries[-1].time_us))


def set_field(flat_map: list[Reply], name: str, value: Reply) -> None:
    flat_map[2 * flat_map[0::2].index(name) + 1] = value


def add_to_balance(flat_map: list[Reply], amount: int) -> None:
    set_field(flat_map, "balance", parse_map(flat_map)["balance"] + amount)


def find_account_change(history: History) -> list[Reply]:
    changes: list[list[Reply]] = find_entry(history, find_single_transfers(history)[-1].reply).changes
    return next(change for change in changes if parse_map(change)["type"] == "account")


def find_linearizable_reads(history: History, name: str) -> list[Operation]:
    return [read for read in find_results(history, name) if not read.after_position and not read.is_readonly]


def replay_old_reply(history: History, read: Operation) -> None:
    read.reply = next(other.reply for other in find_results(history, read.commands[0][0])
                      if other.commands == read.commands)


@expect_check("no_lost_write")
def lose_confirmed_transfer(history: History) -> None:
    history.log_entries.remove(find_entry(history, find_single_transfers(history)[-1].reply))


@expect_check("no_lost_write")
def lose_confirmed_key_write(history: History) -> None:
    history.log_entries.remove(find_entry(history, str(find_plain_sets(history)[-1].session_position)))


@expect_check("exactly_once")
def apply_transfer_twice(history: History) -> None:
    append_entry(history, find_entry(history, find_single_transfers(history)[0].reply).changes)


@expect_check("exactly_once")
def apply_key_write_twice(history: History) -> None:
    append_entry(history, find_entry(history, str(find_plain_sets(history)[0].session_position)).changes)


def find_reservation_end(history: History, state: str) -> tuple[LogEntry, str]:
    """Returns the first entry that ends a reservation in `state`, and the reservation's id."""
    return next((entry, fields["id"]) for entry in history.log_entries
                for fields in map(parse_map, entry.changes) if fields.get("state") == state)


def move_deadline(history: History, state: str, offset_ms: int) -> None:
    """Gives a reservation the deadline `offset_ms` after its end, in its requests and in the log."""
    end, transfer_id = find_reservation_end(history, state)
    deadline_ms = end.time_us // 1000 + offset_ms
    for operation in history.operations:
        if operation.commands[0][:2] == ["TRANSFER.RESERVE", transfer_id]:
            operation.commands[0][6] = str(deadline_ms)
    for entry in history.log_entries:
        for change in entry.changes:
            if parse_map(change).get("id") == transfer_id:
                set_field(change, "deadline", deadline_ms)


@expect_check("ledger_model")
def settle_at_deadline(history: History) -> None:
    move_deadline(history, "settled", 0)


@expect_check("ledger_model")
def expire_before_deadline(history: History) -> None:
    move_deadline(history, "expired", 1)


@expect_check("exactly_once")
def end_reservation_twice(history: History) -> None:
    append_entry(history, find_reservation_end(history, "settled")[0].changes)


@expect_check("conserved_money")
def create_money_in_log(history: History) -> None:
    add_to_balance(find_account_change(history), -1)


@expect_check("conserved_money")
def tear_scan(history: History) -> None:
    _, _, accounts = next(page for page in find_results(history, "ACCOUNT.SCAN")[-1].reply if page[2])
    add_to_balance(accounts[0], -1)


@expect_check("ledger_model")
def move_wrong_amount(history: History) -> None:
    find_single_transfers(history)[-1].commands[0][4] += "0"


@expect_check("ledger_model")
def return_wrong_sum(history: History) -> None:
    find_results(history, "INCRBY")[-1].reply += 1


@expect_check("ledger_model")
def ignore_watched_key(history: History) -> None:
    transaction = next(operation for operation in history.operations
                       if operation.watched_values and isinstance(operation.reply, list))
    transaction.watched_values = dict.fromkeys(transaction.watched_values, "overwritten")


def find_met_condition(history: History, condition: str) -> Operation:
    return next(operation for operation in history.operations if get_condition(operation) == condition
                and operation.reply is not None and get_error_code(operation.reply) is None)


@expect_check("ledger_model")
def ignore_expected_value(history: History) -> None:
    find_met_condition(history, "IFEQ").commands[0][-1] = "overwritten"


@expect_check("ledger_model")
def ignore_expected_version(history: History) -> None:
    find_met_condition(history, "IFVERSION").commands[0][-1] += "1"


@expect_check("ledger_model")
def ignore_checked_key(history: History) -> None:
    commands = find_met_condition(history, "CHECK").commands
    next(command for command in commands if command[0] == "CHECK")[2:] = ["overwritten"]


@expect_check("refusal_has_no_effect")
def report_conflict_of_applied_update(history: History) -> None:
    find_met_condition(history, "IFVERSION").reply = {"error": "CONFLICT"}


@expect_check("refusal_has_no_effect")
def report_expiry_of_applied_write(history: History) -> None:
    find_results(history, "SET")[-1].reply = {"error": "EXPIRED"}


@expect_check("ledger_model")
def apply_transfer_at_its_deadline(history: History) -> None:
    transfer = find_single_transfers(history)[-1]
    transfer.deadline_ms = find_entry(history, transfer.reply).time_us // 1000


@expect_check("log_time")
def expire_write_before_its_deadline(history: History) -> None:
    write = min(filter(has_expired, history.operations), key=lambda operation: operation.return_time)
    write.deadline_ms = history.log_entries[-1].time_us // 1000


@expect_check("log_time")
def decrease_log_time(history: History) -> None:
    history.log_entries[-1].time_us = history.log_entries[-2].time_us - 1


@expect_check("log_time")
def advance_log_time_beyond_every_clock(history: History) -> None:
    for entry in history.log_entries:
        entry.time_us += 3_000_000


@expect_check("strict_serializability")
def return_stale_read(history: History) -> None:
    replay_old_reply(history, find_linearizable_reads(history, "ACCOUNT.GET")[-1])


@expect_check("strict_serializability")
def lose_large_value(history: History) -> None:
    list(filter(has_large_value, find_linearizable_reads(history, "GET")))[-1].reply = None


@expect_check("committed_reads")
def corrupt_end_of_large_value(history: History) -> None:
    read = list(filter(has_large_value, find_linearizable_reads(history, "GET")))[-1]
    read.reply = read.reply[:-1] + "x"


@expect_check("strict_serializability")
def hide_confirmed_transfer_from_next_read(history: History) -> None:
    transfer = find_single_transfers(history)[0]
    history.operations.append(Operation(
        [["TRANSFER.GET", transfer.commands[0][1]]], node=transfer.node, connection="mutated", reply=None,
        invoke_time=transfer.return_time + 1e-6, return_time=transfer.return_time + 2e-6))


@expect_check("strict_serializability")
def order_write_before_earlier_write(history: History) -> None:
    transfer = find_single_transfers(history)[0]
    transfer.invoke_time += 1
    transfer.return_time += 1


@expect_check("fresh_reads")
def return_stale_read_after_position(history: History) -> None:
    reads = [read for read in find_results(history, "MGET") if read.after_position]
    replay_old_reply(history, reads[-1])


@expect_check("committed_reads")
def read_vanished_write(history: History) -> None:
    find_results(history, "GET")[-1].reply = "vanished"


@expect_check("committed_reads")
def read_write_before_it_was_sent(history: History) -> None:
    reads = find_results(history, "MGET")
    next(read for read in reads if read.is_readonly).reply = reads[-1].reply


@expect_check("committed_reads")
def report_void_position(history: History) -> None:
    read = find_results(history, "GET")[0]
    read.session_position = f"{parse_position(history.run.start_position)[0]}-{2**60}"


@expect_check("reported_position")
def report_old_session_position(history: History) -> None:
    find_single_transfers(history)[-1].session_position = history.run.start_position


@expect_check("reported_position")
def report_wrong_account_position(history: History) -> None:
    set_field(find_results(history, "ACCOUNT.GET")[-1].reply, "position", history.run.start_position)


@expect_check("single_outcome")
def void_committed_transfer(history: History) -> None:
    error = {"error": "DECLINED voided: TRANSFER.RESOLVE voided this id"}
    history.operations.append(replace(find_single_transfers(history)[0], reply=error))


@expect_check("single_outcome")
def leave_outcome_unknown(history: History) -> None:
    transfer = find_single_transfers(history)[0]
    command = ["TRANSFER", "unresolved", *transfer.commands[0][2:]]
    history.operations.append(replace(transfer, commands=[command], reply={"error": "UNKNOWN"}))


@expect_check("refusal_has_no_effect")
def refuse_logged_transfer(history: History) -> None:
    find_single_transfers(history)[0].reply = {"error": "NOQUORUM"}


@expect_check("documented_errors")
def reject_committed_position(history: History) -> None:
    read = next(read for read in history.operations if read.after_position and is_result(read.reply))
    read.reply = {"error": "BADPOSITION"}


@expect_check("prefix_logs")
def diverge_one_log(history: History) -> None:
    next(read for read in history.log_reads if read.entries).entries[0][1] = "diverged"


def replace_digest(history: History, template: str) -> None:
    """`template` refers to the two parts of the old digest."""
    entry = next(read for read in history.log_reads if read.entries).entries[0]
    entry[1] = template.format(*entry[1].split("/"))


@expect_check("prefix_logs")
def diverge_one_payload(history: History) -> None:
    replace_digest(history, "{0}/diverged")


@expect_check("prefix_logs")
def diverge_expired_transfer(history: History) -> None:
    replace_digest(history, f"diverged/{EXPIRED_DIGEST}")


@expect_check("payload_expiry")
def expire_payload_early_in_log(history: History) -> None:
    history.run.payload_retention_seconds = 3600
    replace_digest(history, "{0}/" + EXPIRED_DIGEST)


@expect_check("prefix_logs")
def skip_log_entry(history: History) -> None:
    del next(read for read in history.log_reads if len(read.entries) > 2).entries[1]


@expect_check("deposed_primary")
def confirm_on_old_primary(history: History) -> None:
    transfers = find_single_transfers(history)
    transfers[-1].node = next(transfer.node for transfer in transfers if transfer.node != transfers[-1].node)


@expect_check("deposed_primary")
def confirm_in_old_epoch(history: History) -> None:
    transfer = find_single_transfers(history)[0]
    newest = history.status_samples[-1]
    history.status_samples.append(StatusSample(transfer.invoke_time - 1e-6, newest.epoch, newest.primary))


@expect_check("rule_unmet")
def confirm_without_remote_standby(history: History) -> None:
    interval = next(interval for interval in history.intervals if interval.expectation == "rule_unmet")
    transfer = next(transfer for transfer in find_single_transfers(history)
                    if transfer.invoke_time > interval.end_time)
    transfer.invoke_time, transfer.return_time = interval.start_time + 0.1, interval.start_time + 0.2


@expect_check("availability")
def stall_after_failover(history: History) -> None:
    interval = [interval for interval in history.intervals if interval.expectation == "available"][-1]
    interval.end_time = max(operation.return_time for operation in history.operations) + 30.1


@expect_check("rejoin_under_faults")
def restart_rebuild_after_each_fault(history: History) -> None:
    """One node stays out for five minutes, in which a fault takes 5 s of every 15 s."""
    last = history.member_samples[-1]
    history.member_samples += [
        replace(last, time=last.time + second, joined_nodes=history.run.nodes[1:], rebuild_count=1,
                is_undisturbed=second % 15 >= 5) for second in range(1, 300)]


def weaken_last_epoch(history: History, *faults: tuple[float, str]) -> None:
    """Replaces the run's commands. Each fault is its age at the start of that epoch, and its command."""
    epoch = history.epochs[-1]
    epoch.is_weakened = True
    history.cluster_commands = [ClusterCommand(epoch.time - age, epoch.time - age, command.split())
                                for age, command in faults]


@expect_check("rule_weakened")
def weaken_rule_after_short_pause(history: History) -> None:
    weaken_last_epoch(history, (60, "pause dr"), (30, "resume dr"), (3, "pause dr"))


@expect_check("rule_weakened")
def weaken_rule_on_view_of_one_monitor(history: History) -> None:
    weaken_last_epoch(history, (13, "kill monitor2"), (13, "link witness main --cut"), (1, "kill main1"))


@expect_check("rule_weakened")
def weaken_rule_while_one_remote_node_runs(history: History) -> None:
    weaken_last_epoch(history, (60, "kill dr"), (30, "start dr2"))


@expect_check("rule_weakened")
def weaken_rule_while_one_remote_node_is_empty(history: History) -> None:
    weaken_last_epoch(history, (60, "kill dr"), (59, "wipe dr1"), (30, "start dr"))
    history.operations = [operation for operation in history.operations if operation.node != "dr1"]


@expect_check("rule_weakened")
def change_rule_without_operator(history: History) -> None:
    history.epochs[-1].rule = "ANY 1 OF standbys"


def append_interval(history: History, expectation: str, start_offset: float) -> None:
    """The interval ends after the last epoch has begun. `start_offset` is relative to that epoch."""
    epoch_time = history.epochs[-1].time
    history.intervals.append(Interval(expectation, epoch_time + start_offset, epoch_time + 30, "mutated"))


@expect_check("rule_restored")
def keep_site_loss_rule(history: History) -> None:
    weaken_last_epoch(history, (11, "kill dr"))
    append_interval(history, "normal_rule", 1)


@expect_check("needless_switchover")
def switch_over_while_every_disk_is_slow(history: History) -> None:
    append_interval(history, "same_epoch", -1)


@expect_check("slow_primary")
def keep_slow_primary(history: History) -> None:
    append_interval(history, "new_primary", 1)


@expect_check("wrong_directory")
def join_with_swapped_directory(history: History) -> None:
    history.probes.append(Probe("wrong_directory", False, "mutated"))


@expect_check("epoch_history")
def omit_epoch_from_history(history: History) -> None:
    del history.epochs[-1]


@expect_check("epoch_history")
def start_epoch_before_confirmed_write(history: History) -> None:
    history.epochs[-1].start_lsn = parse_position(history.run.start_position)[1]


@expect_check("epoch_history")
def list_wrong_primary(history: History) -> None:
    for epoch in history.epochs:
        epoch.primary = history.epochs[0].primary


@expect_check("audit")
def report_unsatisfied_rule(history: History) -> None:
    history.audits[0].exit_code = 1


@expect_check("audit")
def audit_wrong_position(history: History) -> None:
    history.audits[0].position = history.run.start_position


def expire_payload(history: History) -> list[Reply]:
    reply: list[Reply] = next(read.reply for read in find_results(history, "TRANSFER.GET")
                              if parse_map(read.reply)["status"] == "committed" and read.session_position
                              and "legs" not in parse_map(read.reply))
    set_field(reply, "payload", None)
    reply += ["payload_expired", 1]
    return reply


@expect_check("payload_expiry")
def expire_payload_without_retention(history: History) -> None:
    expire_payload(history)


@expect_check("payload_expiry")
def expire_payload_early(history: History) -> None:
    history.run.payload_retention_seconds = 3600
    expire_payload(history)


@expect_check("payload_expiry")
def return_expired_payload_in_log(history: History) -> None:
    history.run.payload_retention_seconds = 0
    expire_payload(history)
    history.log_reads.append(replace(history.log_reads[0], after_position=history.run.start_position,
                                     entries=[[item.position, item.digest] for item in history.log_entries]))


@expect_check("committed_reads")
def change_amount_of_expired_transfer(history: History) -> None:
    history.run.payload_retention_seconds = 0
    set_field(expire_payload(history), "amount", 0)


@expect_check("committed_reads")
def lose_payload_without_expiry(history: History) -> None:
    del expire_payload(history)[-2:]


@expect_check("backup")
def omit_confirmed_write_from_backup(history: History) -> None:
    history.backups.append(Backup(history.run.start_position, find_single_transfers(history)[0].reply))


@expect_check("backup")
def lose_transfer_in_restore(history: History) -> None:
    transfer = find_single_transfers(history)[0]
    history.backups.append(Backup(transfer.reply, transfer.reply))
    read_command = ["TRANSFER.GET", transfer.commands[0][1]]
    history.restored_reads.append(RestoredRead(transfer.reply, read_command, None))


@expect_check("coverage")
def remove_second_log_pass(history: History) -> None:
    history.probes.remove(next(probe for probe in history.probes if probe.name == "readable_log"))


@expect_check("verify")
def report_different_digests(history: History) -> None:
    history.probes.append(Probe("verify", False, "mutated"))


@expect_check("coverage")
def remove_all_operations(history: History) -> None:
    history.operations, history.log_entries, history.log_reads = [], [], []


@expect_check("coverage")
def truncate_reference_log(history: History) -> None:
    del history.log_entries[-100:]


@expect_check("coverage")
def remove_linearizable_reads_of_large_values(history: History) -> None:
    for read in filter(has_large_value, find_linearizable_reads(history, "GET")):
        history.operations.remove(read)


@expect_check("coverage")
def remove_member_samples(history: History) -> None:
    history.member_samples = []


@expect_check("coverage")
def remove_faults(history: History) -> None:
    history.faults = []


@expect_check("coverage")
def remove_reads_of_one_node(history: History) -> None:
    history.operations = [operation for operation in history.operations
                          if not (operation.after_position and operation.node == history.run.nodes[-1])]
