# An interrupted `verify` blocked the next one

**Found by** a model-labelled tester of the operator's tools, as a lead.

**Symptom.** After an interrupt or a timeout, the nodes continued to read all their data, trimmed no log, and refused the next `verify`.

**Cause.** Nothing told `DigestWorker` that its caller had gone.

**Fix.** `RpcResponder` carries a stop token of its connection, which cancels the verification. The log is hashed in chunks of 8 MiB instead of 64 MiB, because cancellation is checked between them.
Letting a new `verify` replace a running one was rejected: a scheduled one could end a manual one.

**Cost.** The printed log digest differs from that of earlier releases; it is not stored. A node still refuses until its current read returns. With 500 ms a read and 100 MB of log, that took 1.5 s instead of 58 s.

**Tests.** `DigestWorkerTest.CancellationStopsOnlyTheRunningVerification`, `RpcTest.ResponderReportsTheDisconnectionOfTheCaller`.
