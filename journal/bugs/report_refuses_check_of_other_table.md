# report_refuses_check_of_other_table

- **Found by:** A model that tested the fixes of `waterline migrate`.
- **Symptom:** The report refused valid rows whose check looks up another table and raises `insufficient_privilege` for a missing row. A regression of the trial of first rows.
- **Cause:** Every error of class 42 counted as a missing privilege or object, although the other tables of the scratch database are empty.
- **Fix:** An error that RAISE produced is a warning. Dynamic SQL that takes its names from an empty table was not tried.
- **Tests:** `tests/operations/regressions/test_report_refuses_check_of_other_table.py`.
