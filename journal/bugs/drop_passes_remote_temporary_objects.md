# Three kinds of drop ignored the temporary objects of other nodes

- **Found in** the project's own list of known issues.
- **Symptom.** DROP ROLE left them without an owner. A drop without CASCADE removed one after a cascade was rolled back, or beside a command with CASCADE.
- **Cause.** Roles were not checked, a statement had one behavior for all its drops, and the other node did not learn of a rollback.
- **Fix.** Each drop gets the behavior of its command, and each request says how many earlier ones are still in effect. DROP ROLE is checked.
  That alone would have refused it after DROP OWNED or REASSIGN OWNED, so other nodes apply those to their temporary objects at the commit.
- **Cost.** By count, one more request to each node for the three statements on roles. The two with OWNED always write a history entry.
- **Test.** `tests/ddl/regressions/test_drop_passes_remote_temporary_objects.py` and `tests/ddl/test_remote_temporary_objects.py`.
