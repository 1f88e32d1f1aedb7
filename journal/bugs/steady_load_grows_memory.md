# Memory rises in the two-hour run

Open.

- **Found by** the project's own two-hour test.
- **Symptom.** With an eviction at each sample, the anonymous memory of two log nodes and the compactor rose by 11 to 12%. The check allows 5% and 8 MiB.
- **Cause.** Unconfirmed. [The runs and their analysis](../decisions/steady-state.md#the-fourth-two-hour-run) suggest that the kernel fills partly used huge pages.
- **Not tried.** A two-hour run without huge pages, which would confirm or refute that.
- **Test.** `tests/operations/regressions/test_steady_load_grows_memory.py`, with `--full-size`. It calls the test that failed, and has itself run only with a short duration.
