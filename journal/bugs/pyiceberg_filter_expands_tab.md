# PyIceberg expanded a tab in a filter to spaces

Found by a model that tested the fixes of analytics and verify.

- **Symptom.** With a tab in the constant, `=` and LIKE missed the row, and NOT IN returned it.
- **Cause.** pyparsing expands tabs before it parses.
- **Fix.** The printed settings call its `parse_with_tabs` on PyIceberg's grammar.
- **Cost.** It also applies to the filters of other catalogs in the process.
- **Test.** `tests/analytics/regressions/test_pyiceberg_filter_expands_tab.py`

**Resolution.** The engine does the same on plain Parquet, so this is [its dialect](../decisions/engine-dialects.md), and the test compares the two. The printed remedy was removed.
