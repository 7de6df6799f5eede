# `discarded.jsonl` listed a transfer that the restore kept

**Status.** Fixed in 0.5.0.

**Who found it.** A model-labelled new reader of the manual; a model-labelled tester reproduced it.

**How it showed.** With `TIME` equal to a transfer's time, step 3 of the restore listed that transfer as discarded.

**Cause.** `--since` and `--time` both include their time.

**Fix.** Step 3 uses the new option `--after`. Changing either existing option would have broken its documented meaning.

**Test.** `test_commands_agree_on_an_archive_that_starts_late`.

**Cost.** One more option.
