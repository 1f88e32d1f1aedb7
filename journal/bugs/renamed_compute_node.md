# A new name at an old address made all DDL fail

- **Found by** a model that tested operations.
- **Symptom:** DDL failed with 40P01 for good after compute-1 was replaced by compute-2 at the same address.
- **Cause:** the registry kept both names, so two peer sessions on one node blocked each other.
- **Fix:** a node refuses a peer transaction that expects another name, and the caller removes the old name.
- **Cost:** protocol 3.
- **Tests:** `tests/operations/regressions/test_renamed_compute_node.py`.
