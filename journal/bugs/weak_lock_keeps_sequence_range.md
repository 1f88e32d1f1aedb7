# weak_lock_keeps_sequence_range

- **Found by:** A model that tested the fixes of sequences.
- **Symptom:** Under FOR KEY SHARE or a weak LOCK TABLE, `nextval` was below the previous holder's value.
- **Cause:** Those modes did not renew the range.
- **Fix:** They do if a clause or statement asks for them. For the same modes of a foreign key check or an ordinary statement, see `implicit_lock_keeps_sequence_range`.
- **Cost:** Two round trips for the next `nextval`. Counted.
- **Test:** `tests/transactions/regressions/test_weak_lock_keeps_sequence_range.py`.
