# Leads from a review of the gateway and the client path of 0.5.0

A model-labelled reviewer read the changes since 0.4.0 (`237933a8` to `86ffc579`) in `src/gateway`, `src/frontend`,
`src/node/client`, `src/execution`, `src/ledger`, `src/net` and `log_clock.cpp`. **Nothing was built or run.** Each item
is a lead and not a find, and its reproduction is a proposal. The worst come first. The last section has a
[design for log time](#a-design-for-log-time).

## Leads

### 1. Without a primary, one standby's `TRIMMED` is final

- **Trigger.** There has been no primary for over 5 s, the standbys have trimmed differently, and a consumer sends
  `READONLY` and `LOG.READ` through a gateway. It is told to skip log that another running standby still has.
- **Place.** `RouteTable::get_candidate_mask` lets a search for log ask only `current_mask_`. No standby is current
  without a primary, and `awaited_mask_` empties after 5 s. So the first refusal makes `is_search_exhausted` true.
  Release 0.4.0 also returned one node's `TRIMMED`, so this is a gap in the fix.
- **Reproduce.** Trim only the last standby of the file. Stop the monitors, kill the primary, wait 6 s, and send
  `READONLY` and `LOG.READ 0-0`.
- **Fix.** While there is no primary, use `current_mask_ | readable_mask_`. The read carries its minimum position, and a
  stale standby refuses an empty page. If only the dead primary has the log, the answer is still `TRIMMED`; to end that
  too, no search for log may be exhausted while there is no primary.

### 2. `CLIENT KILL` can reply before the write of a withdrawn user is decided

- **Trigger.** A write is logged and not confirmed. The primary then rejects the connection's password, and an
  administrator kills that connection. The write can commit after the reply to `CLIENT KILL`.
- **Place.** `ClientQueue::handle_barrier_reply` clears `has_undecided_record_` if the barrier of a discarded queue gets
  `kUnauthenticated` or `kFailed`. The code does so on purpose, since it has no other credential.
- **Reproduce.** This needs a new primary that has inherited the record, cannot commit it yet, and has another password
  file. Send `INCR` with the old password before the failover, and kill the connection afterwards.
- **Fix.** Send that barrier with the gateway's own login.

### 3. A search that changes threads can return one node's `TRIMMED`

- **Trigger.** One node has answered `LOG.POSITION` with `TRIMMED`, the session then leaves the bulk thread, and no
  other node answers within `hold_timeout`.
- **Place.** `ClientQueue::set_host` clears `lacking_node_mask`, but keeps `reply` and `retained_lsn`.
  `expire_operations` takes a reply with an empty mask for a refusal that it may return.
- **Reproduce.** In a unit test: answer with `kTrimmed`, call `set_host`, remove every node, and pass the timeout.
- **Fix.** In `set_host`, also reset `reply` and `retained_lsn` of a queued operation whose mask was not empty.

### 4. A hung certificate directory can block a gateway's I/O thread (new)

- **Trigger.** The file system of `tls.directory` starts to hang after the main thread has posted a revocation check,
  and before an I/O thread has finished it. The main thread must start another refresh in that time, such as for a dial.
  The window is short unless the thread is starved. That thread's payments then stop until the disk returns.
- **Place.** `TlsContext::is_revoked` takes `mutex_`, which `refresh_certificates` holds while it reads the files. The
  [decision](../decisions/withdrawn-credentials.md) meant to keep the disk away from the I/O threads.
- **Reproduce.** In a unit test, replace the revocation list with a FIFO, refresh on one thread, and call `is_revoked`
  on another.
- **Fix.** Guard `context_` with a second mutex, which is held only to read or replace the pointer.

### 5. One slow read closes the links to a healthy standby (new)

- **Trigger.** A standby needs over 2 s for a read: a payload from a slow archive, or `AFTER` with a `read_timeout`
  above 2 s. All reads of that gateway thread on the standby are resent. Their answers stay right.
- **Place.** `kMinStuckDuration` in `client_queue.cpp` is constant, although its comment says that it exceeds
  `read_timeout`, which may be up to 3,600 s. The log line names `hold_timeout` as the reason.
- **Reproduce.** Set `read_timeout = "10s"`, and read with `AFTER` a position that the standby has not reached. Watch
  the gateway's log for `closing the links`.
- **Fix.** Derive the limit from `read_timeout`.

### 6. Abandoned reads accumulate while a standby's disk hangs (new)

- **Trigger.** Consumers keep sending `LOG.READ ... BLOCK` to a standby whose reads hang, but which stays current. Each
  attempt leaves one request and one queued worker job behind after 2 s.
- **Place.** `Pipeline::check_worker_deadline` keeps the request until a worker has run it, even if its job has not
  started. The bytes count as request memory, so the overload limit bounds them. When the disk returns, the workers
  first read all pages that nobody waits for.
- **Reproduce.** Hang the reads of one standby's log for some minutes, with 100 such consumers that are behind.
- **Fix.** Remove the job from `queued_worker_jobs_` when its read is abandoned.

### 7. A password can return for a moment after its rejection (new)

- **Trigger.** A standby with an old password file accepts a login. The primary rejects it before another thread runs
  `adopt_credentials`, or before the same thread does. That thread admits the password until the primary's next answer.
  The primary still refuses its data commands, but the gateway's own, such as `CLIENT KILL`, run.
- **Place.** `CredentialCache::insert_credential` keeps no record of removed indexes.
- **Reproduce.** In a unit test: accept, `take_new_credentials`, reject from the primary, insert, and call `find_login`.
- **Fix.** Remember the rejected indexes, which are never reused.

### 8. Each link now carries the logins of all threads (new)

- **Trigger.** Threads that first see a password at the same time each give it an index, and all indexes go to every
  link. Beyond `kMaxCredentialCount` (4,096), each node closes the link, and does so again after each dial. That takes
  about 1,000 users with 4 threads, or 64 with 64 threads.
- **Place.** `NodeLinks::adopt_credentials`, and the limit in `LinkEndpoint::handle_login`.
- **Reproduce.** Start a gateway with 64 threads while all nodes are paused, log in 70 users on each thread, and resume.
- **Fix.** Give a password one index for the whole process.

### 9. A plain `LOG.READ` reads its last page twice (new)

- **Trigger.** A consumer without `READONLY` follows the end of the log through a gateway.
- **Place.** `Reader::read_log` builds the page, finds that it is not full, discards it, and waits for a barrier.
- **Reproduce.** Compare the primary's CPU time for such a consumer with 0.4.0.
- **Fix.** Wait for the barrier first if the read starts within one page of the visible end.

## What held on reading

- No path sends a write without an id again after an attempt that may have had an effect. This includes
  `resolve_unlogged_writes`, void probes and `kWouldSplit`. The checks in `send_attempt` hold for barriers and for a
  `TRANSFER.RESOLVE` that has become a lookup.
- A read that goes to a standby after `kTrimmed` or `kUnreadable` carries a position that is fresh enough.
- A 0.4.0 node never gets `must_decide`, and a 0.4.0 gateway never gets a new verdict or the frame `kLevel`.
- An abandoned read outlives its worker, and the gateway stops all threads before it destroys one.
- An ordinary transfer gains only constant work: a few flag tests, and one map lookup for each read of the client's
  socket if passwords are set. This was not measured.

## A design for log time

The [known issues](../../docs/known-issues.md#wrong-clocks) list two regressions: half of the clocks move log time ahead
for good, and one slow clock admits late writes while half of the nodes are down.

The [decision](../decisions/log-time-median.md) is right that no single time is correct in both readings of such
reports. But one number now answers two questions, whose safe errors point in opposite directions. "Has this deadline
passed?" needs a lower bound. "Is this write in time?" needs an upper bound. With both, the primary can decline to decide.

### The rule

| Value | Definition |
|---|---|
| Log time, the lower bound | As now, except that only a strict majority of all members' clocks moves it ahead. Three of six no longer do, whether or not the primary is among them. If fewer than a majority answer, the slowest clock bounds it |
| `max_time_us`, the upper bound | The upper median of the clocks that count, including the primary's, less `kMaxSkew`, and at least log time. It is not logged, and may decrease |

| A deadline is | A write that would be new | An open reservation |
|---|---|---|
| At or below log time | Expires, as now | Expires, as now |
| Above log time, and at or below `max_time_us` | Gets `TRYAGAIN`. It has no effect and decides no id | Stays open. `TRANSFER.SETTLE` gets `TRYAGAIN` |
| Above `max_time_us` | Runs | Can be settled |

Writes without a deadline and repetitions of decided ids are unaffected. If the clocks agree, the middle row is empty.
Expiry needs no pause of its own, because it uses the lower bound.

| Clocks that answer, of six | Now | With two bounds |
|---|---|---|
| Three right, three ahead | Log time can jump for good | Log time is right. Deadlines between the two times are refused |
| Three right, three slow | Right only if the primary is slow | No late write. Deadlines between the two times are refused |
| Two right, one slow | Late writes pass | Late writes are refused, and timely ones run |
| One right, two ahead | Right | Log time is right. Deadlines between the two times are refused |
| Two right, one ahead | Right | Unchanged |
| All six, at most two wrong | Right | Unchanged |
| One right, two slow | Late writes pass | Unchanged |

So it ends both regressions as wrong answers, and no fixed case gives a wrong answer again.

### What it costs

- In a tie, and with one right clock beside two that are ahead, timely writes with a near deadline are refused until a
  clock is corrected or a node returns. A reservation can expire meanwhile. These reports look exactly like those of the
  second and third row, so some refusal cannot be avoided.
- While log time is behind, due reservations keep their funds, and booking times are early.
- `test_log_time_follows_the_median_of_the_standbys` is such a tie. Its late write would get `TRYAGAIN` instead of
  `EXPIRED`, and the manual's promise about the standbys' median would have to change.
- The last row ends only if the upper bound is the fastest clock whenever no majority of the members agrees. Then a
  single clock that is ahead stops all deadlines while a site is down. That is the choice if no late write may pass
  while one right clock answers.

### Where it goes

1. `LogClock` computes both bounds, and `is_median_determined` must hold for both before the first frame. The executor
   gets the upper one beside the frame header. No stored format or message changes.
2. `ledger::Execution` gets a test beside `has_passed`. It is needed in `execute_command`, in `transfers.cpp`, twice in
   `reservations.cpp` and in `execute_prepared_booking`, which only has to fall back. That adds no comparison to a
   prepared transfer, because it replaces one. `execute_request` must also test the upper bound before it reuses a
   sliced write.
3. The refusal is the reply of one command, with `Effect::kReadOnly`. `leaves_id_undecided` then keeps a gateway's
   resends invisible. A refusal of the whole request would make the gateway hold the connection's later payments.
4. `status` and an alert report the distance between the bounds.

To test it, extend the unit tests of `LogClock` over all orders of reports: log time is never ahead while at least half
of the clocks are right and one of them answers, and `max_time_us` is never behind while at least half of those that
answer are right.

### How to reproduce the two regressions

- With `ShiftedClock` from `tests/integration/failover/test_log_time.py`, put three standbys an hour ahead. A write with a
  deadline in 30 minutes gets `EXPIRED`, also after the clocks are corrected.
- Restart with only three nodes, of which one is an hour behind. A write whose deadline passed after the last frame, and
  some seconds ago, succeeds.
