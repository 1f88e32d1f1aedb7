# many_backends_exceed_memory_budget

- **Found by:** A model that ran [concurrent_scans_exceed_memory_budget](concurrent_scans_exceed_memory_budget.md) and [queued_commits_exceed_memory_budget](queued_commits_exceed_memory_budget.md) at ten times their size.
- **Symptom:** With budgets of 512 MiB, a compute node's own process reached 582 MiB under 2,000 scanning sessions, and 804 under 2,500 sessions that each commit 4.5 MB. Both were before large replies were paced. After that, the test's 900 sessions reached 564.
- **Cause:** Unconfirmed. Each of up to 1,000 backends has a mailbox of 256 KiB in each direction, whose pages stay resident once a large message has used them, and two buffers of 64 KiB. No budget counts those. `max_backends` bounds them.
- **Fix:** None was tried. Chunks could shrink with `memory_budget` divided by `max_backends`.
- **Also seen:** The compactor reached 638 MiB in the second run. It has at least two workers, each planned at 512 MiB, whatever its budget.
- **Tests:** `tests/operations/regressions/test_many_backends_exceed_memory_budget.py`, with `--full-size`, expected to fail.
