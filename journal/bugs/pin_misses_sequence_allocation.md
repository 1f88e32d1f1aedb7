# A pin omitted the last sequence allocation

- **Found by** a model that tested the operator's tools.
- **Symptom.** `nextval` returned 1 to 5,000 before `pin create`, and 1 again in a restore of the pin.
- **Cause.** The pin took a watermark that covered `commit_lsn`, which a transaction that only allocates sequence values does not advance.
- **Fix.** The watermark covers the whole committed log.
- **Unchanged.** `waterline tier` also folds through `commit_lsn`, so its watermark can precede such an allocation until the next periodic fold. It is not
  a backup, and folding the whole log would make `tier --evict` of an idle cluster depend on a write to the bucket.
- **Cost.** One more fold in `pin create` on an idle cluster (counted).
- **Test.** `tests/tiering/regressions/test_pin_misses_sequence_allocation.py`, which failed in five of five runs without the fix.
