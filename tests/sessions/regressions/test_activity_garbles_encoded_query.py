"""`pg_stat_activity` shows the query of an idle session whose `client_encoding` is not UTF8."""

import psycopg
import pytest

from harness import Cluster

XFAIL_REASON = (
    "other: `pg_stat_activity.query` garbles the non-ASCII characters of an idle session whose `client_encoding` is "
    "not UTF8, and clients with such an encoding then get 22P05 when they read the column."
)
QUERY = "SELECT 'Müller'"


@pytest.mark.xfail(reason=XFAIL_REASON, strict=True)
def test_latin1_query_is_shown(cluster: Cluster) -> None:
    with (
        cluster.connect_postgres(client_encoding="LATIN1") as session,
        cluster.connect_postgres(client_encoding="LATIN1") as monitor,
    ):
        session.execute(QUERY)
        try:
            statement = "SELECT query FROM pg_stat_activity WHERE pid = %s"
            outcome = monitor.execute(statement, [session.info.backend_pid]).fetchall()
        except psycopg.Error as error:
            outcome = error.sqlstate
        assert outcome == [(QUERY,)]
