# Large transactions make the monitors replace a healthy primary

**Status.** Open. The script still showed it on a build of 0.5.0. No fix has been tried.

**Who found it.** A model-labelled tester, on release 0.4.0, with real processes.

**How it shows.** One connection sent two transactions a second, each with 12 batches of 7,500 legs. Within seconds the
monitors replaced the primary because "its process or disk stalled". The same batches without `MULTI` moved nothing.

**Cause, inferred.** An `EXEC` runs for about 100 ms on the core thread without yielding. `HealthMeter` records each
late timer as a stall, even if the thread was working. Standbys replay on another thread, so `find_slowness` always
finds one that looks better.

**Where else to look.** The same stall delays the pings, and so counts towards `silence_timeout`. Four such clients
caused three failovers in 9 s.

**Test.** [Its script](../../tests/reproductions/limits/large-transactions-replace-primary.py), which `test_open_bug`
runs as an expected failure.
