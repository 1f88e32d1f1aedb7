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


def test_index_is_created_during_reindex(cluster: Cluster):
    create_index_during_reindex(cluster.get_postgres_url(0))


def test_index_is_created_during_reindex_control():
    with run_stock_postgres() as url:
        create_index_during_reindex(url)


@pytest.mark.parametrize("creator_index", [0, 1])
def test_both_transactions_commit_usable_indexes(cluster: Cluster, creator_index: int):
    cluster.query("CREATE TABLE orders (id int PRIMARY KEY, amount int UNIQUE); INSERT INTO orders VALUES (1, 10)")
    with cluster.connect_postgres(0) as maintainer, cluster.connect_postgres(creator_index) as creator:
        maintainer.execute("BEGIN; REINDEX TABLE orders")
        creator.execute("CREATE UNIQUE INDEX ON orders ((amount + id))")
        maintainer.execute("ALTER TABLE orders ADD note text; COMMIT")
        for connection in (maintainer, creator):
            for values in ("2, 10", "2, 9"):
                with pytest.raises(psycopg.errors.UniqueViolation):
                    connection.execute(f"INSERT INTO orders VALUES ({values})")
