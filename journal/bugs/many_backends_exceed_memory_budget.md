# many_backends_exceed_memory_budget

- **Found by:** A model that ran [concurrent_scans_exceed_memory_budget](concurrent_scans_exceed_memory_budget.md) and [queued_commits_exceed_memory_budget](queued_commits_exceed_memory_budget.md) at ten times their size.
- **Symptom:** With budgets of 512 MiB, a compute node's own process reached 582 MiB under 2,000 scanning sessions, and 804 under 2,500 sessions that each commit 4.5 MB. Both were before large replies were paced. After that, the test's 900 sessions reached 564.
- **Cause:** Each of up to 1,000 backends has a mailbox of 256 KiB in each direction, whose pages stay resident once a large message has used them, and two buffers of 64 KiB. No budget counts those. `max_backends` bounds them.
- **Fix:** A connection reserves those 640 KiB from an eighth of the budget. Without a reservation it gets 16 KiB for each mailbox direction and 8 KiB for each buffer, so it never waits and is never refused. The test's compute node then peaked at 326 and 348 MiB. The runs with 2,000 and 2,500 sessions were not repeated.
- **The compactor** reached 638 MiB in the second run, and 694 in the test. It sized its row groups without subtracting its own memory, its reads and its upload parts. With those subtracted it peaked at 364.
- **Cost:** Beyond 102 backends for each 512 MiB, large messages take 16 times as many chunks. A compactor with 512 MiB writes row groups of 12 MiB instead of 42; the default budget is unaffected. Lock slots and dispatch queues, up to 256 KiB for each backend, are still not counted.
- **Tests:** `tests/operations/regressions/test_many_backends_exceed_memory_budget.py`, with `--full-size`.
