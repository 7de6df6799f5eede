# Changed tests: the primary's data path

| Old test | Why | Replacement |
|---|---|---|
| `WriteOffloadPolicyTest.OffloadsLargeWritesOnlyAtHighRateOrIfEncrypted` expected that no encrypted write of 8,000 bytes is handed off, directly after a period above the inline rate | Such writes are now handed off while the rate is exceeded, which lasted for the first 40 | The same expectation of 0 after that period has ended. Three new ones: at a high rate, small encrypted writes are handed off, and plain or tiny ones are not |
