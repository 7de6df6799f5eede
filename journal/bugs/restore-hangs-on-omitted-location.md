# A restore hung on the lost site's directory, which the operator had left out

**Status.** Fixed in 0.5.0.

**Who found it.** A model-labelled tester, on real processes.

**How it showed.** With that directory on a hung mount, neither the preview nor the restore ended.

**Cause.** To decide on a warning, the command read from every configured location.

**Fix.** It reads another location only if no passed one is in the configuration file. A failed read gives null instead
of false.

**Test.** `test_restore_ignores_a_location_that_was_left_out`.

**Cost.** A restore from an unconfigured copy still reads the configured locations, and can wait for a hung one.
