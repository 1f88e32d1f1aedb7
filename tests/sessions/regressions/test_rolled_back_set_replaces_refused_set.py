"""After a canceled SET ROLE, a session has the role of the last SET that it has committed."""

from sessions.failed_batches import AS_A, AS_B, SET_ROLE, QueueCase, build_queries, check_queue_errors

# The statements after the error, the reply to READ, and the errors of those statements.
CASES = {
    "other role": (["BEGIN; SET ROLE postgres", "ROLLBACK"], AS_A, []),
    "same role": (["BEGIN; SET ROLE tenant_b", "ROLLBACK"], AS_A, []),
    "savepoint": (["BEGIN; SAVEPOINT a; RESET ROLE", "ROLLBACK TO a", "COMMIT"], AS_A, []),
    "released savepoint": (
        ["BEGIN; SAVEPOINT a; SAVEPOINT b; RESET ROLE", "RELEASE b", "ROLLBACK TO a", "END"],
        AS_A,
        [],
    ),
    "later error": (["BEGIN; SET ROLE tenant_b", "SELECT 1 / 0", "COMMIT"], AS_A, ["22012"]),
    "failed function": (["SELECT enter_tenant('tenant_b')::int"], AS_A, ["22P02"]),
    "later block": (["BEGIN; SET ROLE tenant_b", "COMMIT; BEGIN; ROLLBACK"], AS_B, []),
    "later savepoint": (
        ["BEGIN; SET ROLE tenant_b; SAVEPOINT a", "SELECT 1 / 0", "ROLLBACK TO a", "END"],
        AS_B,
        ["22012"],
    ),
    "released SET": (
        ["BEGIN; SAVEPOINT a; SET ROLE tenant_b", "RELEASE a; SAVEPOINT b", "ROLLBACK TO b", "END"],
        AS_B,
        [],
    ),
}


def test_query_after_later_statements(start_cluster):
    cases = {name: QueueCase([SET_ROLE], build_queries(*later), *rest) for name, (later, *rest) in CASES.items()}
    check_queue_errors(start_cluster, cases)
