# `verify` failed an intact index on a function

Found by a model that tested the fixes of the upgrade.

**Symptom.** An index whose function calls another without its schema was reported as a problem.

**Cause.** The entries are recomputed with the restricted `search_path` of an index build, and the resulting 42883 counted as damage.

**Fix.** After an error of class 42 the index is recomputed with `search_path = public`, as a role with only the privileges of PUBLIC. If that does not
confirm it, it is named as not recomputed, and the status is 3.

**Cost.** A second query for such an index.

**Test.** `tests/operations/regressions/test_verify_fails_intact_function_index.py`, which fails without the fix.
