# A migration runs owners' functions as the superuser

Found by a model that tested privileges.

- **Symptom.** A CHECK function made its unprivileged owner a superuser of the target.
- **Cause.** Rows were written under the bootstrap superuser.
- **Fix.** With `waterline.restricted_role`, the extension plans and runs statements as the table's owner in a security-restricted operation, and
  undoes their changes of settings. SET ROLE would not do, because a function can reset it, and COPY from the client cannot run in a SECURITY DEFINER
  function. The copy, the stream and `verify` use it, and refuse a node that lacks it.
- **Cost.** A round trip for each table of a batch.
- **Tests.** `test_migration_gives_owner_superuser.py`, and `test_migrate_values.py`.
