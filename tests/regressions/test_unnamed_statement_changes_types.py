"""The unnamed statement must keep the parameter and result types that the client was told."""

import struct

import psycopg
import pytest

from harness.stock_postgres import run_stock_postgres


def insert_around_type_change(url: str) -> list[tuple[float]]:
    with psycopg.connect(url, autocommit=True) as client, psycopg.connect(url, autocommit=True) as admin:
        admin.execute("CREATE TABLE payments (amount bigint)")
        client.pgconn.prepare(b"", b"INSERT INTO payments VALUES ($1)")
        assert client.pgconn.describe_prepared(b"").param_type(0) == psycopg.postgres.types["int8"].oid
        client.pgconn.exec_prepared(b"", [struct.pack("!q", 100)], [1])
        admin.execute("ALTER TABLE payments ALTER amount TYPE double precision")
        client.pgconn.exec_prepared(b"", [struct.pack("!q", 200)], [1])
        return admin.execute("SELECT amount FROM payments ORDER BY 1").fetchall()


@pytest.mark.xfail(reason="known issue", strict=True)
def test_binary_parameter_keeps_its_type(start_cluster):
    assert insert_around_type_change(start_cluster(computes=1).get_postgres_url()) == [(100,), (200,)]


def test_binary_parameter_keeps_its_type_control():
    with run_stock_postgres() as url:
        assert insert_around_type_change(url) == [(100,), (200,)]
