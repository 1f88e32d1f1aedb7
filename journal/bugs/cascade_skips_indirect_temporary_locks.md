# DROP ... CASCADE did not lock the indirect temporary dependents on other nodes

- **Found by** a model that reviewed 73b56ee3.
- **Symptom.** `DROP ... CASCADE; DROP OWNED` in one transaction dropped another node's temporary table that had meanwhile committed `NO INHERIT`.
- **Cause.** The statement locked only the direct dependents, but recorded the transitive closure, which the commit dropped.
- **Fix.** `record_cascade` locks the dependents of each object before it records them. It also recurses if all of them are automatic.
- **Cost.** DROP ... CASCADE and DROP OWNED also wait for the users of indirect dependents. Not measured.
- **Test.** `tests/ddl/regressions/test_cascade_skips_indirect_temporary_locks.py`.
