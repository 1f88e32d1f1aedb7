# A sort by a long key failed instead of spilling

Found by a model that tested the fixes of the query server.

**Symptom.** With a budget of 512 MiB, sorting 1.5 million rows by 320 bytes failed in `ExternalSorterMerge`.

**Cause.** Sorts could fill half of the pool, and the merge before a spill holds another copy of the keys.

**Attempt.** Sorts stop at a quarter of the pool. In one run, two of the three cases then passed. The third failed in the sorter itself, with the pool nearly
full, so the bug is open.

**Cost.** Sorts spill at half the former size. Not measured.

**Test.** `tests/regressions/test_sort_fails_while_spilling.py`, which fails on a0916a8.
