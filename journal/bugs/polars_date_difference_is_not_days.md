# In Polars a difference of dates is not a number of days

Found by a model that tested clients and connectors.

- **Symptom.** `paid_on - issued_on > 30` is true for one day. Of 20,000 rows it selected 19,800, and PostgreSQL 13,800.
- **Cause.** The difference is a Duration, and Polars 2.2 compares an integer with its microseconds: one day equals 86400000000, also in its own frames. `polars.Config` has no option for this.
- **Other column types,** tried in its own frames. Datetime gives the same wrong rows. String and an extension type refuse the subtraction, but also `+ INTERVAL` and `extract`. Int32 corrects the filter, but returns 19418 for a date, and refuses those two and a comparison with `'2023-04-01'`.
- **Replacing `Expr.__sub__`** with one that returns days, tried through the catalog. It corrects the Python expression, but SQL does not call it and still selects 19,800. It also breaks filters that are right today: `> timedelta(30)` selects nothing, and `.dt.total_days()` fails.
- **Workaround.** `paid_on > issued_on + INTERVAL '30 days'`, or in Python `.dt.total_days() > 30`. Both matched PostgreSQL on the 20,000 rows.
- **Test.** `tests/analytics/regressions/test_polars_date_difference_is_not_days.py`

**Resolution.** The engine does the same on plain Parquet, so this is [its dialect](../decisions/engine-dialects.md), and the test compares the two.
