# A segment that its only holder had lost was requested for ever

- **Found by** a model-labelled tester of release 0.4.0.
- **Showed.** The other nodes showed `copying at 148 B/s, 59 min 17 s left`, and `can-stop` refused the holder because of payloads that it did not have.
- **Cause.** A holder sends what is left of frames that no member can repair. For a deleted or shortened file, that read failed.
- **Fix.** It sends zeros for the absent bytes. The copy ends, every node shows `LOG DAMAGED`, and repairs the range when an intact copy appears. While a member does not answer, a damaged range of more than 2 MiB stays missing, with the reason `no reachable member has them`. A first version lacked that, and would have let the operator remove an absent member with the last copy.
- **Test.** `SegmentThatEveryHolderHasLostArrivesAsDamage`.
- **Cost.** The zeros cross the link once.
