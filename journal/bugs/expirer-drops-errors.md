# The reservation expirer dropped its errors

- **Found by** a model-labelled review, by reading.
- **Showed** in a unit test with a row that does not decode: the funds stayed reserved after the row was intact again, and nothing was logged.
- **Cause.** An error reply counted as a finished expiry, so later passes started beyond that deadline. A batch that failed to load ended its pass, so later reservations never got a turn.
- **Fix.** `record_failure` logs the first error, and makes the next pass repeat the range. The pass continues with the next batch.
- **Cost.** While an error lasts, each pass scans from the failed deadline.
- **Test.** `RepeatsAnExpiryThatGotAnError`.
