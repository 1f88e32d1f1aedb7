# A compute node could not start while the log was nearly full

Found by a model that tested the fixes of the log.

**Symptom.** At 78% of the budget, a restarted compute node refused every login.

**Cause.** A regression of fb2c856. All sequence allocations were refused there, and a node allocates OIDs before it is ready.

**Fix.** OIDs stop at 84%, with sessions. So does `ChangeLease`, which had no limit.

**Cost.** None.

**Test.** `tests/log/regressions/test_compute_cannot_start_on_full_log.py`, which fails on d368815.
