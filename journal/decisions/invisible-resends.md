# A resend is invisible

**Problem.** In 0.4.0 the gateway guessed from a request's commands whether it could resend it, and the executor had a
second list of outcomes that decide nothing. Both lacked `EXPIRED`. Five reproductions showed wrong replies or a
needless `UNKNOWN`.

**Invariant.** A write may be resent unseen only if its first execution decided each of its ids for good.
`leaves_id_undecided` in `transaction_runner.cpp` derives that from the reply's effect, and nothing else does. The reply
to a repetition comes from the deciding records alone.

## A transaction that decides only some ids

After a lost link the gateway has no result to look at, so the rule must be applied before the record is logged.

| Option | Verdict |
|---|---|
| Add the commands with `BEFORE` to the gateway's list | Rejected. It is the same guess, and every transaction with a deadline would get `UNKNOWN` in a crash |
| Log the whole reply with the transaction | Rejected. It needs a new record format, and costs the commit path |
| The executor refuses to log such a transaction, and the gateway sends it again as one that it will not resend | Chosen. Only the rare split costs a round trip, and transactions with a settlement now survive a crash too |

With a node of level 1, which cannot refuse, the gateway resends no transaction of several writes after a lost link.

## A write that changed nothing

It has no record, so after a demotion the gateway could neither confirm it nor, behind a later write, resend it.

| Option | Verdict |
|---|---|
| Log an empty record for it | Rejected. It would appear in the change feed, and a failed `SET NX` would cost log |
| Ask whether anything was logged after it, with the position one byte past the log's end | Rejected on paper. That position would reach clients through `POSITION`, and within one epoch the answer can change from no to yes |
| Give it the fate of the client's next logged write | Chosen. If that record commits, the epoch was current after the write ran, so its reply is true. If not, no later write survived, and a resend keeps the order |

A later write that was answered is such evidence too, unless it only repeated decided ids, which needs no barrier. The
reply's `is_immutable` tells the two apart.
