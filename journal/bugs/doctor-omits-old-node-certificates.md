# `doctor` did not list a removed node's certificate, which etcd accepts

**Found by** a model-labelled tester of the operator's tools.

**Symptom.** dr2 was removed under 0.2.0. After the upgrade its key still wrote to etcd, and `doctor` did not name it.

**Cause.** The check covered only the processes in the file whose key was on that host.

**Fix.** It covers every current or replaced certificate in the directory, except those of the file's monitors, `admin` and `etcd`. So it also lists a removed monitor.

**Cost.** None.

**Test.** `DoctorTest.ListsEveryUnneededCertificateThatEtcdAccepts`.
