# Reads exceeded memory_budget

Found by a model that tested limits.

**Symptom.** DISTINCT over a join that repeats 1.3 MB of text took the query server to 6 GiB with a budget of 2. Eight scans of a cold table took a compute node to
786 MiB with a budget of 512.

**Cause.** DataFusion sizes batches in rows, and its exchanges, filters and aggregates copy a batch before they reserve memory, if they do at all. A column's
default was copied for each row. The compute node's excess was freed memory that the allocator kept, not the scans' buffers, as was first guessed.

**Fix.** The string bytes in each operator's batches are measured. If they pass an eighth of the pool before the first result row, the statement restarts with
a batch size that fits. The rows of a default share one copy. Compute nodes and query servers with less than 1 GiB return freed memory at once, as
page servers did. The two cases then peaked at 1,259 and 185 MiB. A statement that meets wide rows only after its first result row cannot restart; that
was not tested. Two other routes stay open: `window_retains_strings` and `string_result_exceeds_memory_budget`, which includes the finder's `string_agg`.

**Cost.** The restarted attempt, smaller batches for the whole statement, and page faults on nodes with small budgets. Not measured.

**Test.** `tests/pageserver/regressions/test_reads_exceed_memory_budget.py`, which fails on a0916a8.
