"""A LANGUAGE internal alias of `pg_sequence_last_value` returns the result of that function."""

import pytest

from harness import Cluster
from harness.oracle import Oracle

XFAIL_REASON = "other: A LANGUAGE internal alias of `pg_sequence_last_value` fails with XX000."


@pytest.mark.xfail(reason=XFAIL_REASON, strict=True)
def test_alias_returns_last_value(cluster: Cluster) -> None:
    with Oracle.connect(cluster) as oracle:
        oracle.check_statements(
            "CREATE SEQUENCE numbers",
            "CREATE FUNCTION get_last_value(regclass) RETURNS int8 LANGUAGE internal AS 'pg_sequence_last_value'",
            "SELECT get_last_value('numbers')",
        )
