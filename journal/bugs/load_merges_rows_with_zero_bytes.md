# A load merges Parquet rows with zero bytes

Found by a model that tested tiering and loads.

- **Symptom.** Two strings with a zero byte made a load commit 199 of 1,000 rows.
- **Cause.** psql drops the rest of such a line, with its closing quote. Nothing compared the row counts.
- **Fix.** The conversion refuses the value with its row. Before the commit, the staged rows must be as many as the files' records, for CSV too, and
  each Parquet column chunk must end where the footer says.
- **Cost.** One more scan of each CSV task for line ends. It was not measured.
- **Tests.** `test_load_merges_rows_with_zero_bytes.py`, `test_load_conversions.py`.
