# purge_skips_inheritance_children

- **Found by:** A model that reviewed the defaults.
- **Symptom:** After `DELETE FROM parent`, `waterline purge parent` succeeds, and the deleted value stays in a child's current file. The manual said to name each child.
- **Cause:** The command followed the descriptors' `parent`, which links only partitions.
- **Fix:** A table with other descendants is hidden from analytics. For such a table the command asks a compute node for them. Without a running one it requests the rest and fails.
- **Rejected:** Links in the descriptors, which change a stored format and must allow several parents.
- **Test:** `tests/tiering/regressions/test_purge_skips_inheritance_children.py`.
