# `restore --at-time` included later commits after a backward clock step

**Symptom.** With the log leader's clock set back by ten minutes after a `DROP TABLE`, the position of a time before the drop came after it.

**Cause.** The search was binary, by each fold's last timestamp, which assumes that timestamps ascend.

**Fix.** It takes the first retained fold with a later commit, which the manifest's greatest timestamp of each 32 deltas locates. A running maximum would have kept the binary search, but one
timestamp from a clock that is years ahead would then refuse every time until that year.

The caller also refused every time after the last commit's timestamp, which after such a step includes valid ones. It now searches first.

**Tests.** `test_restore_time_after_clock_step.py` failed before. The seeded test in `commit_times.rs` now has backward steps.
