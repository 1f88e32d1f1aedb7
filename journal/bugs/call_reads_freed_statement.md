# A CALL crashed its backend after the procedure ended its transaction

**Symptom.** A segmentation fault in `record_row_count`, which restarted the node's PostgreSQL.

**Cause.** That function read the statement's type after running it. A procedure's COMMIT or ROLLBACK can free the portal's plan.

**Fix.** It reads the statement first. The other wrappers of utility statements were read for the same mistake.

**Test.** `test_cluster_gives_valid_histories[stalls]` failed in all nine runs before.
