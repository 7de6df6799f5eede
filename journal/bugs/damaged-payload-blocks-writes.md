# A damaged frame with payloads stopped writes after a site loss

**Who found it.** A model-labelled tester of the fixes to voters.

**How it showed.** One bit changed in a segment of `dr1` that held payloads. `main` was destroyed, and `dr2`, which lacked that log, requested the frame for ever. Payloads are the
normal workload, so this was the usual case of [a damaged frame](damaged-frame-blocks-writes.md).

**Cause.** A rebuild needs every segment with retained payloads, and accepts no invalid frame.

**Fix.** Once every source that answers has failed, the receiver asks for a checkpoint that may carry damaged frames. The source cuts the frames that it has failed to repair out of the
checkpoint's log, and adds their bytes as files that nothing verifies. The receiver makes them segments. It then has the source's damage and no more: the intact payloads of
the frame are readable, the damaged one is redirected, and both nodes repair the frame when an intact copy returns. Writes resumed after 16 s.

**Why it is safe.** The store has applied those frames, so no replay needs them, and every read of the log verifies a checksum. The receiver refuses such a checkpoint if a damaged frame lies
below the end of its own log, because its old data may have the last intact copy of a payload. A backup never accepts one.

**Rejected.** A gap or zeros in place of the frame: a frame holds many payloads, and the intact ones would stay on one node. Accepting damage at the first attempt: with blob files, another source can have the
payloads although nobody has the frame.

**Cost.** One field in `OpenCheckpoint`. The first version [forgot the damage](copied-damage-is-never-repaired.md). Each further damaged segment that the source has not found yet adds 10 s.
A receiver that holds a damaged copy of the same frame [waited too](copied-damage-blocks-next-rebuild.md), at first.

**Tests.** `test_standby_catches_up_across_a_damaged_payload`; `StandbyCopiesADamagedFrameBetweenPayloads` and `StandbyKeepsItsOwnCopyOfADamagedFrame` in the simulator, which catch
the mutations `copy_zeros_for_damage` and `replace_own_damaged_frame`.
