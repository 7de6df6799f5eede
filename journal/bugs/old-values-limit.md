# `DEL`, `MSET` and `EXISTS` failed on the size of the old values

- **Found by** a model-labelled tester of the guards and limits.
- **Showed** as `ERR` for 700 keys of 200 KB each.
- **Cause.** A load copied every key's value, up to 128 MiB in all, whether or not the command used it.
- **Fix.** Each key of a `ReadSet` states its need. `EXISTS`, `DEL`, `WATCH` and `SET` with `NX` or `XX` copy no value; `SET` and `MSET` load nothing.
  The limit remains for a transaction that reads that much, and is documented.
- **Cost.** None, once [a regression](presence-check-stalls-primary.md) was fixed.
- **Test.** `CommandsThatIgnoreOldValuesHaveNoLimitOnThem`.
