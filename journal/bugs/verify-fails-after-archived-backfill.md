# `verify` kept failing for a node whose missing payloads had been archived

- **Found by** a model-labelled tester.
- **Showed.** `status` had no remark for a rebuilt node, but `verify` said that it had not copied 71 MiB of old payloads.
- **Cause.** `status` goes by the applied state of the store. `verify`, and the release of missing log, go by the durable state, and an idle node had no reason to flush.
- **Fix.** The node flushes its store as soon as only the durable state still requires missing log that is archived. A first version also flushed after an expiry, which already causes a flush. That changed the order of events in `ExpiredPayloadsAreNotFetched`, and hid its mutation.
- **Test.** `test_verify_passes_once_the_missing_payloads_are_archived`.
- **Cost.** One flush.
