"""DROP DATABASE drops the database's idle slots, which would keep its rows in the log."""

import psycopg
import pytest
from psycopg.conninfo import make_conninfo

from harness.migration import fetch_rows
from harness.polling import wait_until


def list_slots_after_drop(url: str) -> list[tuple]:
    fetch_rows(url, "CREATE DATABASE shop")
    shop_url = make_conninfo(url, dbname="shop")
    fetch_rows(shop_url, "CREATE TABLE people (id int PRIMARY KEY, email text); CREATE PUBLICATION shop FOR ALL TABLES")
    fetch_rows(shop_url, "SELECT pg_create_logical_replication_slot('warehouse', 'pgoutput')")
    fetch_rows(shop_url, "INSERT INTO people VALUES (1, 'erased@example.com')")
    fetch_rows(url, "DROP DATABASE shop")
    return fetch_rows(url, "SELECT slot_name, wal_status FROM pg_replication_slots")


def test_dropped_database_has_no_slot(cluster):
    assert list_slots_after_drop(cluster.get_postgres_url()) == []


def test_refused_drop_keeps_slots(cluster):
    cluster.query("CREATE DATABASE shop")
    cluster.query("SELECT pg_create_logical_replication_slot('other_database', 'pgoutput')")
    query = "SELECT slot_name FROM pg_replication_slots ORDER BY 1"
    with cluster.connect_postgres() as admin:
        with cluster.connect_postgres(1, dbname="shop", replication="database") as sender:
            sender.execute("CREATE_REPLICATION_SLOT idle LOGICAL pgoutput")
            with pytest.raises(psycopg.errors.ObjectInUse, match="other users"):
                admin.execute("DROP DATABASE shop")
            sender.execute("CREATE_REPLICATION_SLOT active TEMPORARY LOGICAL pgoutput")
            with pytest.raises(psycopg.errors.ObjectInUse, match="active logical replication slot"):
                admin.execute("DROP DATABASE shop WITH (FORCE)")
        wait_until(
            lambda: admin.execute(query).fetchall() == [("idle",), ("other_database",)], "the end of the session"
        )
        admin.execute("DROP DATABASE shop WITH (FORCE)")
        assert admin.execute(query).fetchall() == [("other_database",)]
