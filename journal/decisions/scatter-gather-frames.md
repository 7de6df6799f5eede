# Scatter-gather frames and the batched executor

**Proposal; not built yet.** Figures are *measured elsewhere* or *calculated*. Nothing was run for this entry.

## Problem

At 289,000 transfers/s on AMD, the primary's core thread uses 0.89 cores and a remote standby's 0.79 ([measured elsewhere](../measurements/time-breakdown.md)).
That is 3.1 and 2.7 µs for each transfer. 600,000/s allows 1.67 µs, and a million 1.0 µs, so both must change.

A profile of 0.3.0 on Intel (measured elsewhere) gave 860 ns to the primary's `memmove`, 170 ns to its staging copy, and 260 ns to a standby's joining of chunks.
[Frame version 2](frame-format.md) already excludes payloads from the body checksum. **No stored or transmitted byte changes here.**

## Representation

`ByteChain`, new in `base/`, is an offset and a length in a shared, immutable list of pieces. The list owns the buffers, and the pieces are plain views.
A slice thus costs one reference count, however many payloads it has. It offers `make_slice`, `visit_pieces` and `copy_to`.

A `log::Frame` holds:

- its **metadata**: the frame without its payloads, in one buffer. The body checksum covers exactly this, from offset 56;
- a `ByteChain` of the whole frame, which replaces `get_bytes`.

`Record` gives its content, its payload table and each payload's LSN. `decode_record` and `Replayer` need nothing else, and `make_payload_reference` stops subtracting pointers.
`LOG.READ` and `read_cached_bytes` copy payloads from the chain, off the core thread. Version 1 frames are joined as today.

## The primary

1. The interpreter copies a payload into its I/O thread's `PayloadArena` instead of `Step::bytes`, and hashes that copy. The number of copies on that thread stays one.
2. `store::Payload` names its slab. `FrameBuilder::attach_payload` appends a piece, and takes one reference for each distinct slab of the frame.
3. `seal` hashes the metadata directly, without gathering it.
4. `LiveStream`, `Path` and `net::Connection` pass chains. The sending thread expands them to `iovec`s: two for each transfer, about 240 for a full frame. `Stream::kMaxBufferCount` rises from 64 to 1,024. TLS and LZ4 gather on that thread.
5. `SegmentWriter::write_range` gathers into its aligned buffer. `O_DIRECT` needs that copy, so it stays, on the writer thread.

Under light load the core thread still sends and flushes small frames itself, because a handoff adds a wake-up to every commit.
Above 50% utilization it hands off every bulk write and flush, until it is below 30%. Both thresholds need tuning.

## The standby

`FrameAssembler` slices a chain out of the received chunks instead of joining them. `parse_frame(ByteChain)` copies the metadata, which verification gathers today anyway, and hashes each payload in place.
Only a payload that spans chunks needs the streaming hash. Each record's table is at its end, so the parser checks all lengths against the frame before it follows them.
Forwarding shares the same chunks.

Above the same utilization, `InlineFlusher` yields to `LogWriter`, and replay goes to `DatabaseDriver`'s thread.

Staging can disappear only if received bytes are aligned like their file offsets, and segments start at arbitrary LSNs. As a last experiment, `ReceiveArena` places chunk bodies accordingly, and `pwritev` stages only the boundary blocks.
That costs a separate read of each chunk header, to save at most 170 ns.

## Ownership and bounds

| Buffer | Owners | Bound | At the bound |
|---|---|---|---|
| Payload slab, 256 KiB | Its arena until full, requests, frames | 256 MiB for the node, counting whole slabs | Use `Step::bytes`, and copy into the frame as today |
| Metadata and piece list | The frame and its slices | Charged to `FrameCache`'s `cache_bytes` | Evict flushed frames |
| Receive buffer | Chunks and frames | `kMaxRetainedBufferCount`, resized to cover `cache_bytes` and the receive window | Copy out, as today |

Payloads below 512 bytes or above 64 KiB, and those queued by `MULTI`, take the copying path. So an idle transaction pins no slab, and a frame has at most one attached payload for each 512 bytes.
Export a counter of copies at the bounds: sparse slabs or a stalled peer would otherwise remove the gain silently.

Invariants:

1. Bytes are immutable from their hash until their last owner releases them. A slab returns to its pool from any thread, and the pool outlives it.
2. A frame never refers to a `Request` or a connection's buffer. A timeout, disconnect or demotion frees the request while the frame may still be in flight.
3. No commit waits for a slab.
4. A standby appends and acknowledges a frame only after verifying every payload.
5. Both paths produce identical bytes.

A premature reuse would write an invalid frame to the primary's disk, and standbys would refuse it. Sanitizer builds poison released slabs. The simulator and the fuzzer split chains at random offsets, and compare with the contiguous parser.

## The batched executor

The I/O thread already prefetches each request's keys. For a lone one-leg transfer it also fills a fixed-size `PreparedTransfer` in a contiguous `TransferBatch`: key hashes, amount, both decoded accounts with their positions, the prefetch LSN, and the encoded transfer change and payload entry.

`TransferBatchRunner` runs inside `Executor::execute_batch`, 64 transfers at a time:

1. Prefetch the tail's buckets and entries.
2. Resolve each distinct account once into a working set. The tail's version wins; the prepared one is valid only if `get_evicted_lsn` has not passed the prefetch LSN, as in `Transaction`.
3. In queue order, check the session, `WriteOrder`, the id and the funds, and append the record with both after-images. Insert the id into the tail at once, so that a duplicate in the batch sees it.
4. Publish each changed account once, with its last position, and hold one `ReplyGate` entry for the group.

A retry, decline, deadline, stale prefetch, history account or any other command first publishes the working set, then takes `execute_request`. So does the end of a frame.
Nothing is reordered, and visibility advances only at frame ends, so no reader sees the difference. Both paths call one `ledger::apply_leg`; a differential test requires identical log bytes and replies.

[An earlier study](executor-throughput.md) reached 1.3 million/s without payloads and without such an executor. Build it only if the core thread is still the limit after step 5.

## Order and predicted gains

Measure each step alone, alternately, on both processors.

| Step | Change | Gain |
|---|---|---|
| 1 | `vzeroupper` after XXH3 | Intel: 221,000 to 321,000/s (measured elsewhere). Perhaps none on AMD |
| 2 | `PassDelayMeter` counts long passes | With step 1, on shared cores: 169,000 to 250,000/s at a p99 of 10 ms (measured elsewhere) |
| 3 | `ByteChain` in every interface, with one piece | None; it must cost under 1% |
| 4 | Standbys: no joining; handoff under load | 2.7 to about 1.3 µs of their core thread (calculated from the Intel profile). Otherwise they bind near 370,000/s |
| 5a | Attached payloads | Primary: 3.1 to between 2.2 and 2.8 µs, or 360,000 to 450,000/s (calculated). A patch that skipped the work took Intel from 321,000 to 408,000/s (measured elsewhere); that includes the hash that version 2 has since removed |
| 5b | Handoff of all sends under load | 0.6 µs less: 450,000 to 620,000/s (calculated, assuming two thirds of the kernel time moves) |
| 6 | Batched executor | 0.7 to 1.1 µs in all: 900,000/s or more (calculated, assuming 0.4 to 0.8 µs of user time) |
| 7 | Aligned receive | At most 170 ns on each standby; discard it otherwise |

Handoffs move work without removing it. Steps 3 to 7 save only about 4 of the cluster's 39 µs (calculated), so 45,000 transfers/s for each core, or 22 µs, also needs steps 1 and 2 and [the store](store-partitions.md), and may be missed.

## Options that lose

| Option | Reason |
|---|---|
| A helper thread fills gaps in a contiguous frame | A wake-up before every send. It is the fallback if `iovec`s cost over 300 ns for each transfer |
| Frames refer to socket buffers | One payload pins a connection's buffer, and there are 10,000 |
| One `SharedBytes` for each payload | Contended reference counts for every destination, on the core thread |
| Payloads at the frame's end | Their addresses are needed before sealing |
| Parallel execution | Hot accounts serialize it |

## Work packages

Package 1 first publishes `ByteChain` and the new `Frame`, keeping `get_bytes` until its callers have moved.

| | Files in `src/` | Provides |
|---|---|---|
| 1 | `base/byte_chain`, `log/`, `env/`, the XXH3 wrapper | `attach_payload`, `parse_frame`, `Record`, `Frame::get_chain` |
| 2 | `net/`, `replication/`, `node/storage/inline_flusher`, `store/database_driver` | `send_bulk(ByteChain)`, assembly, `set_handoff_enabled` |
| 3 | `frontend/`, `node/client/`, `store/{record,replayer,transaction}`, `execution/log_page` | `PayloadArena`, `PassDelayMeter`; calls `prepare_transfer` |
| 4 | `execution/{executor,reply_gate,request}`, new `execution/transfer_batch`, `store/tail/` | `prepare_transfer`, `TransferBatchRunner`; the ledger's owner supplies `apply_leg` |
