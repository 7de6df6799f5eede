# A damaged frame with payloads stops writes after a site loss

**Who found it.** A model-labelled tester of the fixes to voters.

**Open.** This is the case that [the fix for a damaged frame](bug-damaged-frame-blocks-writes.md) left, which has the cause and what was tried. Payloads are the normal workload, so it is the usual case.

**Test.** `test_damaged_payload_catch_up.py` is expected to fail.
