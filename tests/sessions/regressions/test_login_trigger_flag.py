"""A login event trigger that is dropped and created again must fire on every compute node."""

import psycopg
import pytest

from harness import Cluster

CREATE_TRIGGER = "CREATE EVENT TRIGGER check_login ON login EXECUTE FUNCTION reject_clerk()"


def check_trigger(cluster: Cluster, has_login_between: bool) -> None:
    with cluster.connect_postgres(0) as administrator:
        administrator.execute("CREATE ROLE clerk LOGIN PASSWORD 'clerk-password'")
        administrator.execute(
            """CREATE FUNCTION reject_clerk() RETURNS event_trigger LANGUAGE plpgsql
               AS $$BEGIN IF session_user = 'clerk' THEN RAISE 'clerk may not log in'; END IF; END$$"""
        )
        administrator.execute(CREATE_TRIGGER)
        administrator.execute("DROP EVENT TRIGGER check_login")
        if has_login_between:
            cluster.query("SELECT 1", compute_index=1)
        administrator.execute(CREATE_TRIGGER)
    for compute_index in (0, 1):
        with (
            pytest.raises(psycopg.Error, match="clerk may not log in"),
            cluster.connect_postgres(compute_index, user="clerk", password="clerk-password") as connection,
        ):
            connection.execute("SELECT 1")


def test_recreated_login_trigger_fires_on_all_nodes(cluster: Cluster):
    check_trigger(cluster, has_login_between=True)


def test_recreated_login_trigger_fires_on_all_nodes_control(cluster: Cluster):
    check_trigger(cluster, has_login_between=False)
