# Every user of the machine could read the nodes' data

Found by a model that tested recovery.

**Symptom.** Log segments with rows and password verifiers had mode 0644, in directories of mode 0755.

**Cause.** Only compute nodes restricted their directory.

**Fix.** Every node sets its directory to mode 0700 when it starts, which also closes the files of earlier builds. So does `local start` for `logs`, and
so do the systemd units. A directory that another user owns keeps its mode, because the node cannot change it.

**Cost.** A backup program that read these directories as another user needs the node's user.

**Test.** `tests/operations/regressions/test_data_files_are_world_readable.py`, which fails on a0916a8.
