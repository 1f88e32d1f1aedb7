# `verify` failed an intact index on a function

Found by a model that tested the fixes of the upgrade.

**Symptom.** An index whose function calls another without its schema was reported as a problem.

**Cause.** The entries are recomputed with the restricted `search_path` of an index build, and the resulting 42883 counted as damage.

**Fix.** An error of class 42 names the index as not recomputed, and the others are still checked.

**Cost.** The values of such an index are not verified.

**Test.** `tests/regressions/test_verify_fails_intact_function_index.py`, which fails without the fix.
