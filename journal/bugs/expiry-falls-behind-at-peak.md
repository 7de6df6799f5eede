# The expiry of reservations falls behind at the peak rate

**Status.** Open. The script was not run again on 0.5.0, because it needs 12 idle cores. No fix has been tried.

**Who found it.** A model-labelled tester, on release 0.4.0, with real processes.

**How it shows.** Clients made 40,000 reservations a second and settled none. After 70 s, the reservation of an
unrelated account expired 11 to 20 s late, against a promise of normally 1.5 s. At 4,000 a second, the delay was at most
0.9 s.

**Cause, inferred.** The expirer has one batch of 128 in flight (`src/execution/reservation_expirer.cpp`), and each
batch needs two rounds of blocking reads. Latency thus bounds its rate below the rate of admission. It works in the
order of the deadlines, so every later reservation waits.

**Where else to look.** The funds check counts overdue reservations, so a transfer in that window is declined for good.

**Test.** [Its script](../../tests/reproductions/limits/expiry-falls-behind-at-peak.py), which `test_open_bug` runs as
an expected failure.
