# outage_evicts_hot_rows

- **Found by:** A model that ran a burst during an outage of the object store.
- **Symptom:** Reads of rows that were in continuous use failed with 58030 before any write was refused.
- **Cause:** Page servers evicted from 64% to 70% of their layers' budget, while untiered data could take 80%.
- **Fix:** [Untiered data has its own share](../decisions/untiered-share.md), and displaces tiered layers only right after a fold.
- **Cost:** Writes outlast a shorter outage on the same disk.
- **Tests:** `tests/pageserver/regressions/test_outage_evicts_hot_rows.py`.
