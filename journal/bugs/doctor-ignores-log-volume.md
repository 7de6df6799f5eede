# `doctor` checked the data directory's disk instead of the `log/` volume

**Found by** a model-labelled tester of the operator's tools.

**Symptom.** `log/` was a tmpfs below `min_free_bytes`. `doctor` reported the free space and the flush time of its parent.

**Cause.** `check_disk` examined only `data_directory`.

**Fix.** It examines `log/`, and `store/` if that is another file system. A link whose target is missing is a failure.

**Cost.** None.

**Test.** `DoctorTest.ChecksTheVolumesOfTheLogAndTheStore`.
