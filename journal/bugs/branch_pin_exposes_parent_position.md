# A branch kept its position readable in the parent

- **Found by:** The model that wrote branches, by reading. It was never released.
- **Mechanism:** [Branches](../decisions/branches.md).
- **Symptom:** After the retention, or after `purge --end-history`, a token of the parent could still read the branch's position by its LSN, erased rows included.
- **Cause:** Any lease made its position readable below the retention floor, and a branch has a pin.
- **Fix:** `check_retained` ignores the pins of branches. The collector still keeps their files.
- **Tests:** `test_branches_outlive_collection_and_the_log_of_their_parent` in `tests/operations/test_branches.py`. It was not run without the fix.
