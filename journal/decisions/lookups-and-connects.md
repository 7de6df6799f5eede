# One path for lookups, connects and listeners

## Problem

Tests on hosts with real names found five bugs: [slow lookups in commands](../bugs/slow-dns-blocks-commands.md) and [in dials](../bugs/slow-lookup-hides-crash.md),
[a silent first address](../bugs/silent-first-address-blocks-connect.md), [idle connections](../bugs/idle-subscription-misses-failover.md) and
[etcd's revocation list](../bugs/etcd-3-6-refuses-revocation-list.md). Six callers each had their own lookup and connect: sessions, RPC clients, the gateway, the bench, `doctor` and cpp-httplib.
[An earlier fix](../bugs/slow-resolver-delays-sessions.md) had repaired only the first. All six now use `net/connector`, above `net/name_lookup`.

The options below were judged by reasoning. Only the chosen ones were built.

## Lookups

| Option | Verdict |
|---|---|
| Only start each timeout after the lookup | It fixes the commands, but each of their connections still costs 5 s, and so does the dial that tells a crash from silence |
| c-ares | It is asynchronous, but also waits for the first server's timeout, and it bypasses `nsswitch.conf`, so sitelog could resolve a name differently from the host's other programs |
| A cache with a fixed lifetime | `getaddrinfo` gives no TTL. A moved host would be dialed at its old address, whose refusal would count as a crash |
| **Look up for each connect, and use the last addresses after 50 ms or a temporary error** | With a working name server nothing changes. Without one, only a process's first lookup of a name waits. This is the idea of RFC 8767 |

A lookup runs on a detached thread, because `getaddrinfo` cannot be interrupted and a process must be able to exit during one.
A name server that always needs more than 50 ms makes a changed address apply one attempt later.

## Several addresses

Asio's `async_connect` and cpp-httplib try addresses in turn. libcurl overlaps them, but would bring a second event loop to obtain a bare socket.
So `Connector` has the staggered start of RFC 8305 itself. Its delay is 100 ms, and less for more than five addresses, so that all start within a dial's timeout of 700 ms.
It does not remember the address that worked: that would save 100 ms on connections that are long-lived anyway.

A refusal is evidence of a crash, so it counts only if every address refuses. Before, the last address decided.

## Keepalive

An interval of 30 s is below the idle timeouts of common firewalls and cloud load balancers. The first plan was to close a connection after six unanswered probes. But a subscriber
only listens, so a close during a partition would leave it waiting for ever, which is the bug again. Thirty probes keep the 15 minutes that nodes allowed before.

## The revocation list

| Option | Verdict |
|---|---|
| Write `ca.crl` as DER | One file, but it breaks each application that gives the list to a TLS library that expects PEM, at the next revocation |
| DER followed by PEM, in one file | The parser of etcd 3.4 rejects trailing data |
| **A second file, `ca.crl.der`** | Nothing that works today breaks. Each run of `sitelog certificates` derives it from `ca.crl` |
