# `waterline purge` failed beside bulk inserts

Found by a model that tested the fixes of purges.

**Symptom.** On a page server at its eviction threshold, the command ended with "layer files have reached the disk budget".

**Cause.** Since 9623f3d a purge rewrites every layer, in the free space that flushes and large transactions use too. The first failed
rewrite ended the command, although eviction freed space a moment later.

**Fix.** A rewrite that finds no space is repeated for up to two minutes.

**Cost.** The command reports a disk that stays full two minutes later.

**Test.** `tests/tiering/regressions/test_purge_fails_beside_bulk_inserts.py`, which fails on bcd10e3.
