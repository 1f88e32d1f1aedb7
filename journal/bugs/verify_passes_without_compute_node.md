# verify_passes_without_compute_node

- **Found by:** Taken from the project's known issues.
- **Symptom:** With no compute node running, `verify` exited with status 0 although an index was outdated.
- **Cause:** An index that was not recomputed only changed the output.
- **Fix:** The status is then 3. `--bucket-only` omits the recomputation. An index whose function calls another without its schema was skipped with status 0 too; it is now recomputed with `search_path = public` and no privileges, or gives status 3.
- **Rejected:** Failing only for indexes with an expression would leave the others unchecked under status 0. Resolving names in `public` as the table's owner would let any role that can create there run code as that owner.
- **Limit:** At a past position, an index that was dropped or rebuilt since has only the checks of the bucket, under status 0. Its functions may have changed or be gone.
- **Cost:** A script that verifies the bucket of a stopped cluster needs `--bucket-only`. The changelog has that upgrade step.
- **Test:** `tests/operations/regressions/test_verify_passes_without_compute_node.py`.
