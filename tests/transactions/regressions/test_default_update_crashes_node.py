"""An UPDATE by primary key that only sets a generated column to DEFAULT must succeed, and end no session."""

import psycopg
import pytest

from harness import Cluster
from harness.stock_postgres import run_stock_postgres

with_each_kind = pytest.mark.parametrize("kind", ["STORED", "VIRTUAL"])


def check_update(url: str, kind: str) -> None:
    with psycopg.connect(url, autocommit=True) as writer, psycopg.connect(url, autocommit=True) as other_session:
        writer.execute(
            f"""CREATE TABLE lines (id int PRIMARY KEY, net int, gross int GENERATED ALWAYS AS (net * 2) {kind});
            INSERT INTO lines VALUES (1, 10)""".encode()
        )
        try:
            outcome = writer.execute("UPDATE lines SET gross = DEFAULT WHERE id = 1").statusmessage
        except psycopg.OperationalError as error:
            outcome = str(error)
        assert outcome == "UPDATE 1"
        assert other_session.execute("SELECT gross FROM lines").fetchall() == [(20,)]


@with_each_kind
def test_update_succeeds(cluster: Cluster, kind: str) -> None:
    check_update(cluster.get_postgres_url(), kind)


@with_each_kind
def test_stock_postgres_control(kind: str) -> None:
    with run_stock_postgres() as url:
        check_update(url, kind)
