# Every dump had a REVOKE on an internal function

**Symptom.** `pg_dump` wrote a `REVOKE` on `waterline.describe_waits`, which stock PostgreSQL does not have.

**Cause.** The privilege was revoked after `ALTER EXTENSION ... ADD` had recorded the initial ones.

**Fix.** It is revoked first, as for the other functions.

**Test.** `test_dump_and_restore_in_both_directions` failed before.
