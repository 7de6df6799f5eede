"""Random operations of every command. Each write carries a unique value, which identifies it in the log."""

import itertools
import time
from collections import defaultdict

from tests.integration.support.resp import parse_position

from .history import Operation
from .keyspace import (BASE_ACCOUNTS, BULK_KEYS, COUNTER_KEYS, HOT_KEYS, LAST_SCANNED_KEY, MARKER_KEY,
                       MAX_AMOUNT, PLAIN_ACCOUNTS, PREFIX, make_create_command)

PAYLOAD_TEXT = b"".join(b"<Field%d>payment message text %d</Field%d>" % (index, index * 7919, index)
                        for index in range(60))
WRITE_SHARES = {"writer": 0.6, "payer": 0.95, "pipeline": 0.9, "bulk": 0.6, "reader": 0.05}


def get_time_ms():
    return int(time.time() * 1000)


def make_scan_operation(name, row_count):
    last_key = LAST_SCANNED_KEY if name == b"SCAN" else PREFIX + b"z"
    return Operation([[name, 0, b"COUNT", row_count, b"FROM", PREFIX, b"TO", last_key]], kind="scan")


class Observations:
    """What the clients of one process have sent and received. All processes share `newest_position`."""

    def __init__(self, newest_position):
        self.newest_position = newest_position  # A multiprocessing.Array of (epoch, LSN).
        self.positions, self.values, self.versions = [], {}, {}
        self.requests, self.old_requests = defaultdict(list), defaultdict(list)

    def get_newest_position(self):
        return b"%d-%d" % tuple(self.newest_position[:])

    def publish_position(self, position):
        with self.newest_position.get_lock():
            self.newest_position[:] = max(parse_position(position), tuple(self.newest_position[:]))


class OperationGenerator:
    """`role` is a key of WRITE_SHARES. A payer sends only writes with an id, and "bulk" large requests."""

    def __init__(self, number, role, observations, random):
        self.number, self.role, self.observations, self.random = number, role, observations, random
        self.counter = itertools.count(1)

    def make_token(self):
        return b"%d-%d" % (self.number, next(self.counter))

    def make_id(self):
        draw = self.random.random()
        if draw < 0.15:  # Ids that begin with a time take another path through the id filter.
            time_ms = get_time_ms() + self.random.choice([0, 0, 0, -10**8, 10**8])
            return b"%013d-%b%b" % (time_ms, PREFIX, self.make_token())
        return PREFIX + self.make_token() + (b"\r\n\0\xfe" if draw < 0.2 else b"x" * 100 * (draw < 0.25))

    def make_value(self):
        large_sizes = [20_000, 70_000, 70_000, 300_000, 1_048_000] * 2 if self.role == "bulk" else []
        size = self.random.choice([0] * 50 + [1800] * 10 + large_sizes)
        return self.make_token() + (PAYLOAD_TEXT * (size // len(PAYLOAD_TEXT) + 1))[:size]

    def draw_options(self, probability, *options):
        return list(options) if self.random.random() < probability else []

    def choose_account(self):
        draw = self.random.random()
        if draw < 0.85:
            return self.random.choice(PLAIN_ACCOUNTS if draw < 0.77 else BASE_ACCOUNTS)
        offset = self.random.choice([self.random.randrange(-6, 2), self.random.randrange(-120, 0)])
        return PREFIX + b"n%d" % (int(time.time()) % 100000 * 2 + offset)

    def remember_request(self, pool_name, command):
        pool = self.observations.requests[pool_name]
        pool.append(command)
        if len(pool) > 300:
            old_command = pool.pop(0)
            if self.random.random() < 0.05 and len(repr(old_command)) < 80000:
                self.observations.old_requests[pool_name].append(old_command)
        return command

    def choose_request(self, *pool_names):
        pool_name = self.random.choice(pool_names)
        recent_pools = [self.observations.requests[pool_name][-count:] for count in (4, 30, 250)]
        pool = self.random.choice([*recent_pools, self.observations.old_requests[pool_name]])
        return self.random.choice(pool) if pool else [b"TRANSFER", self.make_id(), *PLAIN_ACCOUNTS[:2], 1]

    def choose_id(self):
        return self.choose_request("transfers", "reservations")[1]

    def choose_keys(self, count):
        return self.random.choices(HOT_KEYS * 2 + COUNTER_KEYS[:1] + BULK_KEYS[:3] + BULK_KEYS[-3:], k=count)

    def choose_bulk_keys(self):
        count = self.random.choice([130, 513, 1025, 1300])
        start = self.random.randrange(len(BULK_KEYS) - count + 1)
        keys = BULK_KEYS[start:start + count] + self.choose_keys(self.random.choice([0, 4]))
        return keys if self.random.random() < 0.5 else keys[::-1]

    def choose_position(self, newest_probability):
        pool = self.observations.positions
        if not pool or self.random.random() < newest_probability:
            return self.observations.get_newest_position()
        return self.random.choice(pool[-20:] if self.random.random() < 0.5 else pool)

    def make_leg(self):
        debit, credit = self.choose_account(), self.choose_account()
        if b"full" in debit and self.random.random() < 0.9:
            debit, credit = credit, debit
        return [debit, credit, self.random.randint(1, 400) if self.random.random() < 0.99 else MAX_AMOUNT]

    def make_batch_legs(self):
        if self.role == "bulk" and self.random.random() < 0.3:
            ring = self.random.sample(PLAIN_ACCOUNTS, 4)
            return [part for index in range(self.random.choice([100, 600]))
                    for part in (ring[index % 4], ring[(index + 1) % 4], 3)]
        return [part for _ in range(self.random.choice([1, 2, 5])) for part in self.make_leg()]

    def make_new_transfer(self):
        draw, transfer_id = self.random.random(), self.make_id()
        payload = self.draw_options(0.5, b"PAYLOAD", self.make_value())
        if draw < 0.5:
            command = [b"TRANSFER", transfer_id, *self.make_leg(), *payload[1:]]
        elif draw < 0.62:
            command = [b"TRANSFER.BATCH", transfer_id, *self.make_batch_legs(), *payload,
                       *self.draw_options(0.2, b"FORCE")]
        elif draw < 0.85:
            deadline_ms = get_time_ms() + self.random.choice([-5, 5, 30, 300, 1000, 3000])
            command = [b"TRANSFER.RESERVE", transfer_id, *self.make_leg(), b"DEADLINE", deadline_ms, *payload]
            return self.remember_request("reservations", command)
        else:
            command = [b"TRANSFER.RETURN", transfer_id, self.choose_id(), self.random.randint(1, 150),
                       *payload]
        return self.remember_request("transfers", command)

    def make_write_with_id(self):
        draw = self.random.random()
        if draw < 0.55:
            return self.make_new_transfer()
        if draw < 0.76:
            is_reservation = self.random.random() < 0.93
            reservation_id = self.choose_request("reservations")[1] if is_reservation else self.choose_id()
            return [self.random.choice([b"TRANSFER.SETTLE"] * 2 + [b"TRANSFER.RELEASE"]), reservation_id,
                    *self.draw_options(0.33, b"PAYLOAD", reservation_id + PAYLOAD_TEXT[:500])]
        if draw < 0.87:
            return self.choose_request("transfers", "reservations")
        if draw < 0.90:
            return [b"TRANSFER", self.choose_id(), *self.make_leg()]
        if draw < 0.945:
            return [b"TRANSFER.RESOLVE", self.choose_id()]
        if draw < 0.992:
            return make_create_command(self.choose_account())
        return make_create_command(self.random.choice(BASE_ACCOUNTS), extra_balance=1)

    def make_account_update(self):
        account = self.choose_account()
        options = [b"OVERDRAFT", self.random.randrange(3000)]
        for direction in (b"DEBITS", b"CREDITS"):
            options += self.draw_options(0.5, direction, self.random.choice([b"BLOCKED"] + [b"ALLOWED"] * 12))
        return [b"ACCOUNT.UPDATE", account, *options, *self.draw_options(0.02, b"HISTORY"),
                *self.draw_options(0.3, b"IFVERSION", self.observations.versions.get(account, 0))]

    def make_set_command(self):
        key, value, values = self.choose_keys(1)[0], self.make_value(), self.observations.values
        condition = self.random.choice([[], [], [b"NX"], [b"XX"], [b"IFEQ", values.get(key, b"none")]])
        values[key] = value if len(value) < 3000 else b"none"
        return [b"SET", key, value, *condition]

    def make_plain_write(self, can_delete):
        draw = self.random.random()
        if self.role == "bulk" and self.random.random() < 0.25:
            keys, token = self.choose_bulk_keys(), self.make_token()
            if draw < 0.45 and can_delete:
                return [b"DEL", *keys]
            return [b"MSET", *(part for key in keys for part in (key, token))]
        if draw < 0.655 or self.role == "payer":
            return self.make_write_with_id()
        if draw < 0.71:
            return self.make_account_update()
        if draw < 0.85:
            return self.make_set_command()
        if draw < 0.90 and can_delete:
            return [b"DEL", *self.choose_keys(self.random.choice([1, 3]))]
        if draw < 0.93:
            return [b"MSET", *(part for key in self.choose_keys(3) for part in (key, self.make_token()))]
        return [self.random.choice([b"INCRBY", b"DECRBY"]),
                self.random.choice(COUNTER_KEYS * 4 + HOT_KEYS[:1]),
                next(self.counter) * 1000 + self.number]

    def make_write(self, can_delete):
        """Two equal DELs differ only in their POSITION or in a unique SET, so a DEL needs one of those."""
        deadline_ms = get_time_ms() + self.random.choice([-100, 1, 5, 50, 400, 3000])
        return [*self.draw_options(0.1, b"BEFORE", deadline_ms), *self.make_plain_write(can_delete)]

    def make_state_read(self):
        draw = self.random.random()
        if draw < 0.17:
            return [b"GET", self.random.choice(HOT_KEYS + COUNTER_KEYS)]
        if draw < 0.40:
            is_bulk = self.random.random() < (0.2 if self.role == "bulk" else 0.002)
            return [self.random.choice([b"MGET", b"MGET", b"EXISTS"]),
                    *(self.choose_bulk_keys() if is_bulk else self.choose_keys(4))]
        if draw < 0.69:
            return [b"ACCOUNT.GET", self.choose_account()]
        if draw < 0.86:
            return [b"TRANSFER.GET", self.choose_id()]
        return [b"RESERVATION.GET", self.choose_request("reservations")[1]]

    def make_past_read(self):
        draw, newest = self.random.random(), self.observations.get_newest_position()
        first, last = sorted((self.choose_position(0.3), self.choose_position(0.3)), key=parse_position)
        if draw < 0.3:
            return [b"ACCOUNT.GET", self.choose_account(), b"AT", last]
        if draw < 0.6:
            bounds = self.random.choice([[b"AFTER", first, b"UNTIL", last], [b"AFTER", newest],
                                         [b"UNTIL", last]])
            return [b"ACCOUNT.HISTORY", self.choose_account(), *bounds,
                    *self.draw_options(0.2, b"FROM", self.random.randint(1, 3000)),
                    b"COUNT", self.random.choice([1, 5, 20])]
        if draw < 0.75:  # Multiples of 50 ms, so that several nodes answer for the same time.
            age_seconds = self.random.choice([0, 0, 0.1, 1, 10, 60])
            return [b"LOG.POSITION", int((time.time() - age_seconds) * 20) * 50000]
        options = self.random.choice([[], [b"UNTIL", last], [b"BLOCK", 20], [b"NOPAYLOAD"]])
        return [b"LOG.READ", self.random.choice([first, newest]), b"COUNT", self.random.choice([1, 5]),
                *options]

    def make_transaction(self, is_write):
        write_probability = (0.9 if self.role == "payer" else 0.67) * is_write
        commands = [self.make_write(True)
                    if self.random.random() < write_probability else self.make_state_read()
                    for _ in range(self.random.randint(1, 5))]
        if any(b"DEL" in command[:3] for command in commands):
            commands.append([b"SET", MARKER_KEY, self.make_token()])
        if is_write and self.role != "payer" and self.random.random() < 0.2:
            key = self.choose_keys(1)[0]
            check = [b"CHECK", key, *self.draw_options(0.5, self.observations.values.get(key, b"none"))]
            commands.insert(self.random.randint(0, len(commands)), check)
        if self.random.random() < 0.3:
            commands.insert(self.random.randint(0, len(commands)), [b"POSITION"])
        return Operation(commands, is_exec=True)

    def make_invalid_transaction(self):
        invalid_command = self.random.choice([[b"TRANSFER", self.make_id(), *PLAIN_ACCOUNTS[:2], 0],
                                              [b"INCRBY", HOT_KEYS[0], b"x"], [b"SCAN", 0]])
        return Operation([[b"SET", HOT_KEYS[1], self.make_token()], invalid_command], "invalid", is_exec=True)

    def make_watch_operations(self):
        """Returns WATCH, the read of the watched keys, and the transaction."""
        keys = self.random.sample(HOT_KEYS + BULK_KEYS[500:520], 2)
        watch, read = Operation([[b"WATCH", *keys]], kind="watch"), Operation([[b"MGET", *keys]])
        commands = [[b"SET", keys[0], self.make_token()], self.make_write(True)]
        return [watch, read, Operation(commands, is_exec=True, watch=watch, watch_read=read)]

    def make_scan(self):
        name, row_count = self.random.choice([(b"SCAN", 3), (b"SCAN", 8), (b"ACCOUNT.SCAN", 7),
                                              (b"ACCOUNT.SCAN", 100)])
        operation = make_scan_operation(name, row_count)
        operation.after_position = self.choose_position(1) if self.random.random() < 0.4 else None
        return operation

    def make_operation(self, can_delete, after_probability):
        is_write, draw = self.random.random() < WRITE_SHARES[self.role], self.random.random()
        if is_write and draw < 0.005:
            return self.make_invalid_transaction()
        if draw < 0.15:
            return self.make_transaction(is_write)
        if is_write:
            return Operation([self.make_write(can_delete)])
        command = self.make_state_read() if self.random.random() < 0.87 else self.make_past_read()
        has_after = self.random.random() < after_probability
        return Operation([command], after_position=self.choose_position(0.75) if has_after else None)
