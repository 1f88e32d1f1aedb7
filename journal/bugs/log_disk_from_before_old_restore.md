# A log disk from before a restore by a0916a8 overwrote the upgraded log

- **Found by** a model that tested operations.
- **Symptom:** the returning node was elected, and an acknowledged commit was lost.
- **Cause:** any disk without an id was admitted if its position was below the assignment of the id.
- **Fix:** histories without an id that are 2³¹ or more LSNs apart ignore each other, since a restore in place skips 2³². A node that has the id also votes for no candidate without it, which covers a restore by copy.
- **Limit:** at the very first start of this build no disk has an id, so a disk of the source of a copy is not recognized then. Later it can still join as a follower if its last entry has the index and term of one of the leader's. The first case lost commits, and has [its own fix](log_disk_from_source_of_old_copy.md). The second was not reproduced: beside the running upgraded copy, the source's disk of the archive was refused in four of four runs, with the watermark below and above its end, and with earlier manifests retained or collected. No disk with an equal index, term and LSN was built.
- **Cost:** a log node that was 2³¹ records behind at the upgrade needs an empty directory.
- **Tests:** `tests/operations/regressions/test_log_disk_from_before_old_restore.py`, `only_nodes_of_one_history_exchange_messages`.
