# A migration's DDL runs owners' functions as the superuser

Found by a model that fixed [the same fault for rows](migration_gives_owner_superuser.md).

- **Symptom.** A generated column with a constant call, or an array literal of a domain, made its unprivileged owner a superuser of the target.
- **Cause.** DDL folds constant calls and checks the domains of literals, and the superuser restores the schema, as with `pg_restore`.
- **Fix.** With `waterline.expression_role`, `fmgr_hook` switches each such call to the object's owner in a security-restricted operation, and
  `RESET ALL` follows each object. Only functions that the executor prepares are hooked, because a hooked function is not inlined, which changes what
  counts as immutable. Running the DDL itself as the owner was rejected: it would need privileges that the owner may lack.
- **Cost.** Built-in functions have no hook, so such a call of one that is not immutable was refused, until [a later fix](migration_fails_on_stable_partition_check.md).
- **Tests.** `test_migration_restores_schema_as_superuser.py`.
