# One node's refusal is not the cluster's answer

**Problem.** A link had two kinds of refusal: final, and retry. "This node lacks it" was folded into one or the other,
so the gateway either returned one standby's `TRIMMED`, or held a read that no node could answer for 30 s and then
failed the payments behind it. The node itself told errors apart by their first word.

**Invariant.** A read fails only with a verdict that holds on every node, or when no node is left to ask. No code looks
at an error's text.

| Class | Verdicts | The gateway |
|---|---|---|
| Final | `kFailed`, and the primary's `kUnauthenticated` | Returns the error |
| Try another node | `kUnknownCursor`, `kTrimmed`, `kUnreadable`, and a standby's `kUnauthenticated` | Excludes that node, and returns the error once all are excluded |
| Retry later | `kRefused`, `kMisrouted` | Tries the other nodes, and then all that are not excluded again |

## Which nodes must agree

Waiting for every member would delay each true `TRIMMED` by `hold_timeout` while one node is down or rebuilding. Asking
only the nodes that are current would report it wrongly in each switchover. So a node counts while it is current, and
for 5 s afterwards, as it already did for cursors.

## Reads that only the primary may answer

A standby that has the payload is not known to be fresh. Letting the primary fetch the payload ahead of the others would
have tied the read path to the copy service. Instead the primary refuses only after its barrier, and names its position.
Any committed state from there on is linearizable for that read.

## Requests without a reply

A request cannot be withdrawn from a link, because replies carry no number. So the gateway closes links, and the
question is whom that hurts. On the primary it gives `UNKNOWN` to other clients' writes, so only a write may cause it.
Any other node has only reads and writes of an ended epoch, so 2 s suffice there.

That left two holes: a late read on the primary had no limit, and the gateway cannot tell a `LOG.READ` that blocks from
one that hangs. So the node's pipeline also refuses a gateway's read whose worker is late, and keeps the request aside
until the worker returns.
