"""A client that has read the error of a canceled SET keeps its connection, whatever it sets next."""

from sessions.failed_batches import AS_A, AS_B, QueueCase, build_queries, check_queue_errors

# The failed and the next statement, the reply to READ, and the errors of the next statement.
CASES = [
    ("SET statement_timeout = 70000", "SET statement_timeout = 80000", AS_A, []),
    ("SET lock_timeout = 70000", "SELECT", AS_A, []),
    ("SET app.tenant = 'a'; SET ROLE postgres", "SET ROLE tenant_b; set session App.Tenant to 'b'", AS_B, []),
    ("SELECT set_config('app.tenant', 'a', false)", "DISCARD ALL", ["of a", "of b", "SELECT 2", "I"], []),
    ("SET app.tenant = 'a'", "SET app.region = 'a'", AS_A, []),
    ("SET ROLE postgres", "SET ROLE missing", AS_A, ["22023"]),
]


def test_statement_after_other_change(start_cluster):
    cases = {sql: QueueCase(build_queries(sql), build_queries(next_sql), *rest) for sql, next_sql, *rest in CASES}
    check_queue_errors(start_cluster, cases)
