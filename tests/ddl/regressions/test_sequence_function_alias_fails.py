"""A LANGUAGE internal alias of `pg_sequence_last_value` returns the result of that function."""

from harness import Cluster
from harness.oracle import Oracle


def test_alias_returns_last_value(cluster: Cluster) -> None:
    with Oracle.connect(cluster) as oracle:
        oracle.check_statements(
            "CREATE SEQUENCE numbers",
            "CREATE FUNCTION get_last_value(regclass) RETURNS int8 LANGUAGE internal AS 'pg_sequence_last_value'",
            "CREATE FUNCTION get_state(regclass, OUT last_value int8, OUT is_called bool) LANGUAGE internal"
            " AS 'pg_get_sequence_data'",
            "SELECT get_last_value('numbers'), get_state('numbers')",
            "SELECT setval('numbers', 7)",
            "SELECT get_last_value('numbers'), get_state('numbers')",
        )
