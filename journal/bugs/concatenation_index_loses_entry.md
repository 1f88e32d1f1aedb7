# An index on a concatenation kept outdated entries

- **Found by** a model that tested server-side SQL.
- **Symptom.** An UPDATE or DELETE under another `extra_float_digits` or `bytea_output` corrupted an index on `text || float8` or
  `text || bytea`.
- **Cause.** Every built-in operator counted as deterministic, so the index had no reverse entries. These two call an output function.
- **Fix.** They need reverse entries unless the value's type has a fixed text form, as a cast to text does.
- **Old indexes.** One that a0916a8 built has none. A write computes the key as before, and fails with 55000 if the entry is absent.
  If such a concatenation in its predicate rejects the row, the write assumes that there is no entry, because failing would block
  every row outside the index. So an old partial index keeps the bug until the REINDEX of the upgrade steps.
- **Cost.** By count, one more write for each entry of such an index, and one more read for each removal.
- **Test.** `tests/indexes/regressions/test_concatenation_index_loses_entry.py`.
