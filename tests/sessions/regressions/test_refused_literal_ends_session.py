"""A semicolon in a string literal or a comment does not change what follows a statement that fails in a queue."""

from sessions.failed_batches import check_failed_statements

STATEMENTS = [
    "INSERT INTO tickets VALUES ('Call back; reset the password')",
    "INSERT INTO tickets VALUES ('Call back, reset the password')",
    "SELECT 1; /* one; two */ SET ROLE tenant_b",
    "SELECT 1; /* one, two */ SET ROLE tenant_b",
]


def test_failed_statements(start_cluster) -> None:
    check_failed_statements(start_cluster, STATEMENTS, "CREATE TABLE tickets (body text)")
