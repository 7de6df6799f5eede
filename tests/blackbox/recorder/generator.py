"""Generates random operations. Every write carries a unique value, which identifies its log entry."""

import itertools
import random
import time
from collections.abc import Callable

from ..history import Command, Operation
from ..replies import parse_map

ACCOUNT_COUNT = 8
KEY_COUNT = 5
COUNTER_COUNT = 2
# Large values are stored in blob files. Their keys are overwritten rarely, so that reads reach the disk.
LARGE_KEY_COUNT = 50
LARGE_VALUE_BYTES = [1_000, 1_100, 2_000, 2_000, 4_000, 4_000, 10_000, 70_000]
DEADLINE_PROBABILITY = 0.25
# Deadlines that have passed, that race with the request or with a fault, and that outlast every fault.
DEADLINE_OFFSETS_MS = [-5000, -5000, 0, 1, 3, 20, 300, 2000, 60_000]
# The longest lets a fault begin between a reservation and its settlement.
RESERVATION_TIMEOUTS_MS = [5, 50, 300, 1000, 3000]
INITIAL_BALANCE = 1_000_000_000
MAXIMUM_BALANCE = 2**63 - 1
# "!" sorts before the names of other workloads, so the first pages of a scan hold the checked accounts.
PREFIX_STEM = "!check"


class KeySpace:
    """The names that one run uses. `prefix` separates them from the data of other workloads."""

    def __init__(self, prefix: str) -> None:
        self.prefix = prefix
        self.initial_balances = {f"{prefix}a{index}": INITIAL_BALANCE for index in range(ACCOUNT_COUNT)}
        self.initial_balances[f"{prefix}full"] = MAXIMUM_BALANCE - INITIAL_BALANCE // 10
        self.accounts = list(self.initial_balances)
        self.keys = [f"{prefix}k{index}" for index in range(KEY_COUNT)]
        self.large_keys = [f"{prefix}large{index}" for index in range(LARGE_KEY_COUNT)]
        self.counters = [f"{prefix}c{index}" for index in range(COUNTER_COUNT)]


def create_large_write(key: str, unique_name: str, generator: random.Random) -> Operation:
    padding = generator.randbytes(generator.choice(LARGE_VALUE_BYTES) // 2).hex()
    return Operation([["SET", key, f"{unique_name}:{padding}"]])


class OperationGenerator:
    def __init__(self, key_space: KeySpace, generator: random.Random, client_index: int,
                 client_count: int) -> None:
        self._key_space = key_space
        self._generator = generator
        self._serial_numbers = itertools.count(client_index + 1, client_count)
        self._transfers: list[Command] = []

    def create_unique_name(self) -> str:
        return f"{self._key_space.prefix}{next(self._serial_numbers)}"

    def create_write(self) -> Operation:
        create_command = self._generator.choices(
            [self.create_transfer, self._create_retry, self._create_conflict, self._create_resolve,
             self._create_key_write, self._create_account_update, None], [50, 12, 3, 5, 18, 2, 10])[0]
        write = self.create_transaction() if create_command is None else Operation([create_command()])
        # The checker finds the entry of an unanswered DEL only by its order, which a deadline would disturb.
        if self._generator.random() < DEADLINE_PROBABILITY and write.commands[-1][0] != "DEL":
            write.deadline_ms = int(time.time() * 1000) + self._generator.choice(DEADLINE_OFFSETS_MS)
        return write

    def create_conditional_write(self, read: Operation) -> Operation:
        """Returns a write that requires the state which `read`, a GET or an ACCOUNT.GET, returned."""
        name, subject = read.commands[0]
        if name == "ACCOUNT.GET":
            version = str(parse_map(read.reply)["version"])
            return Operation([[*self._create_account_update(subject), "IFVERSION", version]])
        if read.reply is not None and self._generator.random() < 0.5:
            return Operation([["SET", subject, self.create_unique_name(), "IFEQ", read.reply]])
        transaction = self.create_transaction()
        commands = transaction.commands
        commands.insert(0, ["SET", subject, self.create_unique_name()])
        commands.insert(self._generator.randrange(len(commands)),
                        ["CHECK", subject] if read.reply is None else ["CHECK", subject, read.reply])
        return transaction

    def create_read(self) -> Operation:
        choose, key_space = self._generator.choice, self._key_space
        return Operation([choose([
            ["ACCOUNT.GET", choose(key_space.accounts)], ["ACCOUNT.GET", choose(key_space.accounts)],
            ["TRANSFER.GET", self._choose_recent_transfer()[1]], ["GET", self.choose_key()],
            ["MGET", *key_space.keys, *key_space.counters], ["EXISTS", *key_space.keys]])])

    def create_read_or_snapshot(self) -> Operation:
        """A MULTI that has only reads must see one snapshot."""
        if self._generator.random() < 0.8:
            return self.create_read()
        return Operation([self.create_read().commands[0] for _ in range(4)], is_transaction=True)

    def create_read_of(self, write: Operation) -> Operation:
        """Returns a read of something that `write` may have changed."""
        name, subject, *arguments = write.commands[0]
        if name in ("TRANSFER", "TRANSFER.BATCH") and self._generator.random() < 0.6:
            return Operation([["ACCOUNT.GET", arguments[0]]])
        family = name.split(".")[0]
        return Operation([[f"{family}.GET" if family in ("TRANSFER", "ACCOUNT") else "GET", subject]])

    def create_transaction(self) -> Operation:
        """The SET of the tag key, which no other command writes, identifies the log entry."""
        choices: list[Callable[[], Command]] = [
            self.create_transfer, self._create_key_write, self._create_key_write, self._create_retry,
            lambda: self.create_read().commands[0]]
        commands = [create() for create in self._generator.choices(choices, k=self._generator.randint(1, 4))]
        commands.append(["SET", f"{self._key_space.prefix}tag", self.create_unique_name()])
        return Operation(commands, is_transaction=True)

    def create_transfer(self) -> Command:
        transfer_id = self.create_unique_name()
        payload = self._generator.randbytes(self._generator.choice([1, 8, 8, 8, 40, 300])).hex()
        if self._generator.random() < 0.8:
            command = ["TRANSFER", transfer_id, *self._create_leg(), payload]
        else:
            legs = [field for _ in range(self._generator.randint(2, 4)) for field in self._create_leg()]
            command = ["TRANSFER.BATCH", transfer_id, *legs, "PAYLOAD", payload]
        self._transfers.append(command)
        return command

    def create_reservation(self, timeout_ms: int = 0, amount: int = 0) -> tuple[Command, int]:
        """Returns the command and its deadline. A `timeout_ms` or `amount` of 0 is chosen at random."""
        timeout_ms = timeout_ms or self._generator.choice(RESERVATION_TIMEOUTS_MS)
        deadline_ms = int(time.time() * 1000) + timeout_ms
        accounts = self._generator.sample(self._key_space.accounts[:ACCOUNT_COUNT], 2)
        amount = amount or self._generator.randint(1, INITIAL_BALANCE // 10)
        return ["TRANSFER.RESERVE", self.create_unique_name(), *accounts, str(amount),
                "DEADLINE", str(deadline_ms), "PAYLOAD", self._generator.randbytes(8).hex()], deadline_ms

    def create_old_retry(self) -> Operation:
        """Repeats or reads a transfer of any age. Half of the ages are uniform, and half log-uniform."""
        count, fraction = len(self._transfers), self._generator.random()
        age = int(self._generator.choice([count * fraction, count ** fraction - 1]))
        command = self._transfers[-1 - age] if count else self.create_transfer()
        return Operation([self._generator.choice([command, command, command, ["TRANSFER.GET", command[1]]])])

    def create_large_write(self, key: str) -> Operation:
        return create_large_write(key, self.create_unique_name(), self._generator)

    def choose_key(self) -> str:
        return self._generator.choice(self._key_space.keys)

    def _create_leg(self) -> list[str]:
        accounts = self._generator.sample(self._key_space.accounts, 2)
        if self._generator.random() < 0.02:
            accounts[self._generator.randrange(2)] = f"{self._key_space.prefix}absent"
        return [*accounts, str(self._generator.randint(1, INITIAL_BALANCE // 2))]

    def _choose_recent_transfer(self) -> Command:
        """Prefers the newest transfers, which are often still in flight."""
        if not self._transfers:
            return self.create_transfer()
        return self._generator.choice(self._transfers[-self._generator.choice([2, 20]):])

    def _create_retry(self) -> Command:
        return self._choose_recent_transfer()

    def _create_conflict(self) -> Command:
        command = list(self._choose_recent_transfer())
        # Index 4 is the first amount, and the last argument is the payload.
        command[self._generator.choice([4, -1])] += "1"
        return command

    def _create_resolve(self) -> Command:
        """Half of these name an id that was not sent yet, so that a later retry finds it voided."""
        command = self._generator.choice([self.create_transfer, self._choose_recent_transfer])()
        return ["TRANSFER.RESOLVE", command[1]]

    def _create_key_write(self) -> Command:
        key, value = self.choose_key(), self.create_unique_name()
        counter = self._generator.choice(self._key_space.counters)
        return self._generator.choice([
            ["SET", key, value], ["SET", key, value, "NX"], ["SET", key, value, "XX"], ["DEL", key],
            ["INCRBY", counter, str(next(self._serial_numbers))]])

    def _create_account_update(self, account: str | None = None) -> Command:
        account = account or self._generator.choice(self._key_space.accounts)
        return ["ACCOUNT.UPDATE", account, "OVERDRAFT", str(next(self._serial_numbers) * 1000)]
