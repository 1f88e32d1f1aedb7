"""As in PostgreSQL, a CONNECTION LIMIT neither counts nor refuses replication connections."""

import psycopg
import pytest
from psycopg.conninfo import make_conninfo

from harness import Cluster
from harness.stock_postgres import run_stock_postgres


def check_logins(url: str, role: str, is_sender_first: bool) -> None:
    with psycopg.connect(url, autocommit=True) as connection:
        connection.execute(f"CREATE ROLE {role} LOGIN REPLICATION PASSWORD 'feed' CONNECTION LIMIT 1")
    client_url = make_conninfo(url, user=role, password="feed", connect_timeout=60)
    sender_url = make_conninfo(client_url, replication="database")
    first_url, second_url = (sender_url, client_url) if is_sender_first else (client_url, sender_url)
    with psycopg.connect(first_url), psycopg.connect(second_url):
        pass


@pytest.mark.parametrize("is_sender_first", [False, True])
def test_sender_is_exempt(shared_cluster: Cluster, is_sender_first: bool) -> None:
    check_logins(shared_cluster.get_postgres_url(), f"feed_{int(is_sender_first)}", is_sender_first)


@pytest.mark.parametrize("is_sender_first", [False, True])
def test_stock_postgres_control(is_sender_first: bool) -> None:
    with run_stock_postgres("wal_level=logical") as url:
        check_logins(url, "feed", is_sender_first)
