# A temporary object that a cascade had dropped blocked the next statement

- **Found by** a model that tested the fixes of DDL.
- **Symptom.** After DROP TABLE ... CASCADE, the transaction's next DROP failed with 2BP01 for the same view of another node. The fix of
  `bugs/drop_breaks_remote_temporary_objects.md` caused this.
- **Cause.** That node drops the view only when it applies the entry.
- **Fix.** It remembers the objects that the transaction's cascades reach, and ignores them in later checks. ROLLBACK TO does not clear
  that set, so a later DROP in the same transaction can drop such an object without CASCADE.
- **Cost.** By count, two more scans of `pg_depend` for each such object.
- **Test.** `tests/ddl/regressions/test_cascaded_temporary_object_blocks_drop.py`.
