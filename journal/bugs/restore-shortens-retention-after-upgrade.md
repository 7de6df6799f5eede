# A backup without cluster settings took the file's retention

**Found by** a model-labelled tester of the operator's tools.

**Symptom.** A backup of 0.1.0, or of 0.2.0 before the settings were migrated, was restored with a file that had a retention. All 60 payloads were erased without a warning.

**Cause.** A missing retention meant no limit on the file. Everywhere else it means forever.

**Fix.** `merge_old_configurations` counts an unknown retention as `forever`, and `restore` warns.

**Cost.** After restoring such a position, an operator who wants a retention sets it with `settings set`.

**Tests.** `RestoredConfigurationTest.RetentionIsAtLeastThatOfTheRestoredEpoch`.
