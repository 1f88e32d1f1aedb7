"""An owner's DROP DATABASE ... WITH (FORCE) succeeds while that owner's clients keep logging in on another node."""

import threading
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

import psycopg

from harness import Cluster

OWNER = {"user": "shop_owner", "password": "shop_owner"}
CLIENT_COUNT = 2
TRIAL_COUNT = 5


def drop_during_logins(cluster: Cluster, connection_limit: int) -> None:
    has_logged_in, is_stopped = threading.Event(), threading.Event()

    def repeat_logins() -> None:
        while not is_stopped.wait(0.01):
            with suppress(psycopg.Error), cluster.connect_postgres(0, "shop", **OWNER):
                has_logged_in.set()

    with cluster.connect_postgres(1, **OWNER) as owner, ThreadPoolExecutor(CLIENT_COUNT) as executor:
        owner.execute(f"CREATE DATABASE shop CONNECTION LIMIT {connection_limit}")
        for _ in range(CLIENT_COUNT):
            executor.submit(repeat_logins)
        try:
            assert has_logged_in.wait(60)
            owner.execute("DROP DATABASE shop WITH (FORCE)")
        finally:
            is_stopped.set()


def check_drops(start_cluster, connection_limit: int) -> None:
    cluster: Cluster = start_cluster(computes=2, log_nodes=1, page_servers=1)
    cluster.query("CREATE ROLE shop_owner LOGIN CREATEDB PASSWORD 'shop_owner'")
    for _ in range(TRIAL_COUNT):
        drop_during_logins(cluster, connection_limit)


def test_database_with_connection_limit(start_cluster) -> None:
    check_drops(start_cluster, 50)


def test_database_without_connection_limit_control(start_cluster) -> None:
    check_drops(start_cluster, -1)
