"""`pg_stat_activity` shows the query of an idle session whose `client_encoding` is not UTF8."""

import psycopg
import pytest

from harness import Cluster

QUERY = "SELECT 'Müller'"


@pytest.mark.parametrize("is_prepared", [False, True])
def test_latin1_query_is_shown(cluster: Cluster, is_prepared: bool) -> None:
    with (
        cluster.connect_postgres(client_encoding="LATIN1") as session,
        cluster.connect_postgres(client_encoding="LATIN1") as monitor,
    ):
        session.execute(QUERY, prepare=is_prepared)
        try:
            statement = "SELECT query FROM pg_stat_activity WHERE pid = %s"
            outcome = monitor.execute(statement, [session.info.backend_pid]).fetchall()
        except psycopg.Error as error:
            outcome = error.sqlstate
        assert outcome == [(QUERY,)]
