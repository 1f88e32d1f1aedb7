# upsert_keeps_sequence_range

- **Found by:** A model that tested the fixes of sequences.
- **Symptom:** An upsert that waited for a row committed a lower `nextval` than that row's holder.
- **Cause:** Row locks renewed a range once per command, and the column's default had used that up.
- **Fix:** A lock wait, or a locked version that is newer than the last renewal, renews it again.
- **Cost:** Two round trips for each such row. Counted.
- **Test:** `tests/transactions/regressions/test_upsert_keeps_sequence_range.py`.
