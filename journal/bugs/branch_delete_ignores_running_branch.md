# `branch delete --config` destroyed a running branch

- **Found by:** A model that reviewed undo and branches. It was never released.
- **Mechanism:** [Branches](../decisions/branches.md).
- **Symptom:** It deleted the objects under a running cluster. Beside a `branch create`, it left a ready branch without a pin.
- **Cause:** Only `--dir` stops the nodes and takes a lock.
- **Fix:** It refuses a branch whose member registry has a location, unless `--nodes-are-stopped` is given. `create` checks its pin before it marks the branch ready.
- **Tests:** `test_interrupted_branch_commands_continue` in `tests/operations/test_branches.py`.
