"""CREATE INDEX does not wait for an open REINDEX of its table, because both lock it in SHARE mode."""

import psycopg
import pytest

from harness import Cluster
from harness.stock_postgres import run_stock_postgres


def create_index_during_reindex(url: str) -> None:
    with psycopg.connect(url, autocommit=True) as maintainer, psycopg.connect(url, autocommit=True) as creator:
        maintainer.execute("CREATE TABLE orders (id int PRIMARY KEY, amount int); CREATE INDEX ON orders (amount)")
        maintainer.execute("BEGIN; REINDEX TABLE orders")
        creator.execute("SET lock_timeout = '3s'")
        creator.execute("CREATE INDEX ON orders (amount, id)")


@pytest.mark.xfail(reason="known issue", strict=True, raises=psycopg.errors.LockNotAvailable)
def test_index_is_created_during_reindex(cluster: Cluster):
    create_index_during_reindex(cluster.get_postgres_url(0))


def test_index_is_created_during_reindex_control():
    with run_stock_postgres() as url:
        create_index_during_reindex(url)
