# Slow readers kept the memory of replies that they had read

- **Found by** a model-labelled tester of the guards and limits.
- **Showed** as 3.1 GiB resident for 88 MiB of unread replies.
- **Cause.** Sent bytes were erased from a buffer that kept its capacity, and only its size was charged.
- **Fix.** A large buffer is reallocated when half of it has been sent. The capacities of the input, the output and the parser are charged.
- **Cost.** A growing buffer can count up to twice its contents, so the group's limit is reached sooner.
- **Test.** `SentOutputIsFreedAndCapacityIsCharged`.
