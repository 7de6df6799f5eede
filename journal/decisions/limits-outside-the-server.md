# Wrong answers that the server cannot prevent

Each section gives two runs in which the deciding process receives the same input, and which require different answers. No server can be right in both. Each also names the further input that would tell them apart.

## A `replayed` standby and a second process under its name

[The case](../bugs/superseded-replayed-standby-reads.md). Standby S is cut off, and gets a read of a key.

- In run A, the network only delays S's messages. No write is confirmed with its name, so the stored value is right.
- In run B, a second process has taken S's name and address, and has acknowledged a newer value.

S has received the same messages. So it either answers wrongly in B, or answers no read without first hearing from the primary.

| Further input | Why it is not used |
|---|---|
| A round trip to the primary for each read | That is a read on the primary, which clients already have. A remote standby would lose its purpose |
| A lease: the primary ignores a new process until the old one must be stale | Safety would depend on the rate of S's steady clock, which stops while its host is suspended. No other promise of freshness trusts a clock. The primary also cannot know when an earlier primary last reached S, so every failover would have to wait for the lease: about 2 s instead of 0.35 s |

The promise holds for each process and its predecessors on that host. The exception needs an operator who gives a running node's address to another host, and it ends when S becomes stale.

## An epoch that starts twice after etcd is restored

[The case](../bugs/log-conflict-runbook-reuses-epoch.md). New monitors read a record of epoch 1, and reach only nodes that have seen no later one.

- In run A, epoch 2 never started. The monitors must recover, or one failed primary stops the cluster.
- In run B, epoch 2 started among the unreachable nodes, and etcd was then restored from a backup.

Every reachable byte is equal, so the monitors start a second history in B. Only a quorum that intersects every earlier one could refuse, and that is etcd itself.

The two histories could at least have different positions, if each epoch number held a time or a random number. That would not bring back the first history's writes, which is the actual harm. It was rejected for its cost in every cluster:
an epoch would take 6 bytes instead of 1 in each row, and release 0.4.0 reads each gap of 1,000 epochs as a forced promotion.
`sitelog store rebuild`, which replaces a restore of etcd, does choose such an epoch. Nodes of the two histories never mix, because they compare claim ids.

## A late write without a condition

[The case](../bugs/proxy-runs-write-of-ended-program.md). A node receives `SET k 2` on one connection, and then `SET k 1` on another.

- In run A, a live program has just sent `SET k 1`. The node must run it.
- In run B, a program sent it earlier and gave up, and the network delayed it.

The bytes and their arrival times are equal. The result in B is also linearizable, because a write without a reply may take effect at any later time. `BEFORE`, `IFEQ` and `IFVERSION` supply the missing input.
Requiring one of them on every write would refuse each stock Redis program.

## A `WATCH` that ends unnoticed

[The case, and two failed guards](../bugs/shared-client-loses-watch.md). A node receives `MULTI`, `SET k 1` and `EXEC` on a connection without a watch.

- In run A, the program wants an unconditional transaction. The node must run it.
- In run B, the program sent `WATCH k` on a connection that its library has replaced, or another task's `EXEC` has ended the watch.

A new connection carries no reference to the old one, and a command names no task. `CHECK` puts the condition inside the transaction. Refusing `WATCH` altogether would break the programs that use it correctly.

## A library that resends a write

A node receives `INCR k` on one connection, loses that connection, and receives `INCR k` on a new one.

- In run A, these are two increments. The node must run both.
- In run B, the library has repeated the first.

Only an id in the request tells them apart, and every command that moves money has one. `test_example_client_does_not_repeat_a_write_after_its_gateway_is_killed` checks the documented setting for the other commands.

## Rounded amounts

[The case](../bugs/node-redis-rounds-amounts.md). The server's reply is exact, and the library converts it to a double. The server cannot see that setting: ioredis sends the same bytes with and without `stringNumbers`.

| Considered | Why it fails |
|---|---|
| Send integers above 2^53 as strings | A field's type would depend on its value. In JavaScript, `balance + 1` would then concatenate, which is a worse wrong answer, and typed clients that are right today would fail |
| Send every amount as a string | It changes a reply that every existing program reads |
| Limit amounts to 2^53 | Existing ledgers can hold larger balances |
