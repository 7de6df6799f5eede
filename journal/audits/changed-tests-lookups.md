# Tests changed with the shared connector

| Old test | Why | Replacement |
|---|---|---|
| `SlowLookupTest.SkipsLookupAndHandlerOfExpiredOwner` | It called `ResolverService`, which is gone. Lookups of one host are now shared, not queued | `SkipsHandlerOfCancelledConnector`, which expects one lookup instead of two |
| The fixture of `SlowLookupTest` expected one more lookup of the lost name for each transport | Two transports in one process now share that lookup | It expects one in all. The assertions of its other two tests are unchanged |
