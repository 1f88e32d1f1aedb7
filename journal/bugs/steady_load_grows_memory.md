# Memory rises in the two-hour run

Open.

- **Found by** the project's own two-hour test.
- **Symptom.** With an eviction at each sample, the anonymous memory of two log nodes and the compactor rose by 11 to 12%. The check allows 5% and 8 MiB.
- **Cause.** For the log nodes, the kernel fills partly used huge pages: [two runs with and without them](../decisions/steady-state.md#with-and-without-huge-pages) show that. The compactor was level in both.
- **Open.** In both of those runs the transcoder rose by 20%, to 107 MiB of its 512, and ever more slowly. Its cache explains 5 of the 18 MiB. No heap profile was taken.
- **Test.** `tests/operations/regressions/test_steady_load_grows_memory.py`, with `--full-size`. It calls the test that failed, and has itself run only with a short duration.
