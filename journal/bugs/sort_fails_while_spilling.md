# A sort by a long key failed instead of spilling

Found by a model that tested the fixes of the query server.

**Symptom.** With a budget of 512 MiB, sorting 1.5 million rows by 320 bytes failed in `ExternalSorterMerge` or `ExternalSorter`.

**Cause.** A sort reserves memory for its input but not for the keys that it computes. It cuts a run that exceeds the batch size into batches, and counts the
run's strings in full for each. By its source, a merge of spilled runs also takes all free memory.

**Fix.** Sort keys are columns of the sort's input, no run exceeds the batch size, and a merge takes at most 16 runs. Stopping sorts at a quarter of the
pool, and then bounding the merge, each failed alone.

**Cost.** Sorts spill at half the former size, copy their input once more, and merge in more passes. Not measured.

**Test.** `tests/analytics/regressions/test_sort_fails_while_spilling.py`, which fails on a0916a8.
