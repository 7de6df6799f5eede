# Bad sectors on the only two members block the writes

Open.

- **Found by** a model-labelled tester of the fetch before a cut.
- **Shows.** With `main=1,dr=1`, dr1 restarts with an unreadable sector, and a later sector of main1 fails permanently before dr1 has fetched it. Each has the frame that the other lacks, but no write was confirmed in 100 s.
  With three members in `main`, writes resume after 8 s.
- **Cause.** One damaged segment makes main1 report that it is not intact (`find_condition`), so dr1 may neither fetch nor cut. An unopened node does not serve `LogRepairer`, so main1 stays damaged.
- **Not attempted.** Approving the cut would remove the only readable copy of main1's damaged frame from the live log. A safe fix needs an unopened node that serves repairs.
- **Test.** `test_two_members_with_bad_sectors_at_different_lsns_repair_each_other` is expected to fail. It passes without main1's bad sector.

## Outcome in 0.4.0

Fixed. Both nodes join, and each serves its stored bytes to the other.
Tests: `test_two_members_with_bad_sectors_at_different_lsns_repair_each_other`, `test_restarted_members_with_different_holes_repair_each_other_before_a_quorum`.
The design is in [repair-in-place.md](../decisions/repair-in-place.md).
