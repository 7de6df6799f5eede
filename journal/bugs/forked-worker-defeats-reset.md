# A forked worker kept a timed-out write alive

**Who found it.** A model-labelled tester of the client fixes.

**How it showed.** A Python program with an idle `multiprocessing.Pool` set an overdraft to 1000 and then to 0, while its packets were
dropped for 4 s. Both were confirmed, and seconds later the overdraft was 1000 again.

**Cause.** The worker had inherited the socket, so closing it sent no reset, and the kernel kept retransmitting the first attempt.

**Fix and cost.** The fence of [bug-lost-reset-runs-timed-out-write.md](lost-reset-runs-timed-out-write.md). The Python examples keep the
closed ids for the whole process, because a retry may use any connection of a pool. A child does not record its parent's connections.

**Tests.** `test_write_of_a_closed_connection_does_not_follow_a_later_write` and `test_forked_child_does_not_kill_the_connection_of_its_parent`.
