"""A compute node starts although a database has a default `lc_messages` or `session_authorization`."""

import psycopg
import pytest

from ddl.regressions.test_workers_inherit_database_role import create_database
from harness import Cluster, wait_until
from harness.migration import fetch_rows


@pytest.fixture
def cluster(start_cluster) -> Cluster:
    return start_cluster(computes=1, log_nodes=1, page_servers=1)


def check_restart(cluster: Cluster, url: str) -> None:
    fetch_rows(url, "CREATE TABLE orders AS SELECT 1 AS id")
    cluster.restart_node("compute-0", is_waiting=False)
    wait_until(lambda: cluster.query("SELECT 1"), "a login", 60, ignored_errors=(psycopg.OperationalError,))
    assert fetch_rows(url, "TABLE orders") == [(1,)]


def test_message_locale(cluster: Cluster) -> None:
    cluster.query("ALTER DATABASE postgres SET lc_messages = 'C'")
    check_restart(cluster, cluster.get_postgres_url())


def test_session_authorization_of_unprivileged_owner(cluster: Cluster) -> None:
    check_restart(cluster, create_database(cluster, "session_authorization = shop_owner"))


def test_role_of_unprivileged_owner_control(cluster: Cluster) -> None:
    check_restart(cluster, create_database(cluster, "role = shop_owner"))
