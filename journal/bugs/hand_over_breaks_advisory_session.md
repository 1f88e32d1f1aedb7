# A hand-over failed the advisory locks of a session that had lost none

Found by a model that tested client histories.

**Symptom.** A session that held one advisory lock, and had released two others together, got 40001 from every lock call after a hand-over.

**Cause.** Its lock transaction forgot a shard's epoch only when it released its latest request.

**Fix.** Each release names the shards in which the session still holds locks, and the other epochs are forgotten.

**Cost.** No further request.

**Test.** `tests/sessions/regressions/test_hand_over_breaks_advisory_session.py`, which fails on a0916a8.
