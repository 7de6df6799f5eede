# Flapping links of the only monitor fired `SitelogWritesStopped`

**Who found it.** A model-labelled tester of [the fix for the witness site](witness-link-flap-fires-writes-stopped-alert.md).

**How it showed.** Only the witness monitor ran, and its site's links flapped. The alert fired, although writes never paused for over 0.18 s.

**Cause.** A monitor stays active for a while after it is cut off.

**Fix and cost.** The rule uses no monitor's series again, so [short hangs are missed](failover-and-pause-miss-writes-stopped-alert.md).

**Test.** The last case of `two_failovers_alerts_test.yml`.
