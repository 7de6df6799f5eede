# A leg from an account to itself was declined for insufficient funds

- **Found by** a model-labelled review, and reproduced by a model-labelled tester of the ledger.
- **Showed** as a permanent decline of `TRANSFER t a a 100`, or of a whole batch with such a leg. The manual said that it always passes.
- **Cause.** `Booking::check_leg` had no exception for it.
- **Fix.** Such a leg skips the funds check, unless it is a reservation, which holds the funds. It still has two history entries.
  The credit comes first if the debit alone would take the balance below -(2^63 - 1).
- **Rejected.** Omitting the entries: a statement would lack a committed leg.
- **Cost.** The first entry can show a balance below the overdraft. During a rolling upgrade, the primary's release decides; the first outcome of an id stays.
- **Tests.** `SameAccountNeedsFundsOnlyForAReservation` replaces the test of the old behavior. `LegToTheSameAccountListsItsCreditFirstIfItsDebitWouldUnderflow`, and the three models.
