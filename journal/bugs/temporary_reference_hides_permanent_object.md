# A reference to a temporary object hid a permanent one

- **Found by** a model that tested the catalog.
- **Symptom.** A trigger with a `pg_temp` function existed on one node. A name conflict with such an object restarted that node.
- **Cause.** Any OID column that named a temporary object made a row local.
- **Fix.** Only the columns that name a row's owner do (`ddl/owners.rs`), and other references fail with 0A000. A statistics object of a temporary
  table can still have a permanent name; a conflict with it fails the commit with 23505.
- **Cost.** Such objects, which worked on one node, are refused as documented.
- **Tests.** `tests/ddl/regressions/test_temporary_reference_hides_permanent_object.py`.
