# A node with `log/` or `store/` on a volume could not finish a rebuild or a reset

**Found by** a model-labelled tester of the storage.

**Symptom.** `cannot rename ...: Device or resource busy` at every start, with the directory half swapped.

**Cause.** Both steps renamed the directories themselves. The copy and the free space were also those of the data directory's disk.

**Fix.** `VolumeFileSystem` treats a mount point or a symbolic link as a volume. A copy is staged in a subdirectory of it, behind a link, and files are
moved instead of the directory. One rename inside the volume commits an installation, which the next start completes. A copy that 0.2.0 left beside the
volume is copied to it. Checkpoints are on the store's volume, where they can be hard links. The free space is the lower of the two directories'.

**Rejected.** Copying from the data directory at installation needs room for the whole database there, and keeps the node down meanwhile.

**Cost.** None without volumes. With them, an operator also deletes `aside-<time>/` inside each.

**Tests.** `VolumeFileSystemTest` and `tests/integration/storage/test_volumes.py`. Both use symbolic links, since a mount needs privileges.
