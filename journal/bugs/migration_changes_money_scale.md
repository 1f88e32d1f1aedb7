# A migration changes amounts of `money`

Found by a model that tested assumptions about the environment, by reading.

- **Symptom.** 1,000 yen became 10.00, and `verify` passed.
- **Cause.** `money` is an integer whose fractional digits come from `lc_monetary`. Both sides used `C`, and the target database kept it.
- **Fix.** If the source's locale has another number of digits, rows are transferred in it and the target database gets it. The report refuses a
  target that lacks the locale.
- **Cost.** None.
- **Tests.** `test_migrate_values.py`.
