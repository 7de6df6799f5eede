# `member remove` retired a site's last copy of the old payloads

**Who found it.** Two model-labelled testers, independently, on real processes. The second one's reproduction is `member-remove-retires-last-remote-payloads`.

**How it showed.** The hosts of `dr` were replaced as the runbook said: add, wait for a voter, remove. `main` was lost before the new nodes had the old payloads, and 9 to 11 of 12 sampled payloads were gone. `member can-stop` approved the same step.

**Cause.** The check of the rule looked only at the log's end, which a rebuilt node reaches without the payloads. The check of the payloads accepted one copy in any site.

**Fix.** `find_endangered_payloads` also refuses a departure that leaves a range in one other site, unless the configured rule can be met inside one site. The runbook says to wait for the payloads. See [the decision](../decisions/reports-need-evidence.md).

**Test.** `PayloadRemovalTest.*` and `ReportTest.CanStopKeepsOldPayloadsInTwoSites`.

**Cost.** A site's last complete node cannot be removed or approved for a stop until another has the payloads, which takes hours at 3 TB. That includes the removal of a destroyed node, because a silent node may be intact.
