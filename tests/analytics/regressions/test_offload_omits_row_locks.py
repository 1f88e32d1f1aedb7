"""Offloading must not drop a subquery with FOR UPDATE that PostgreSQL evaluates."""

import psycopg
import pytest

from harness import Cluster

SETUP = """
CREATE TABLE accounts (id int PRIMARY KEY, balance int);
CREATE TABLE orders (id int PRIMARY KEY, account_id int);
INSERT INTO accounts SELECT generate_series(0, 9), 100;
INSERT INTO orders SELECT n, n % 10 FROM generate_series(1, 200000) AS n;
ANALYZE accounts, orders"""
# PostgreSQL does not inline a WITH query that locks rows, and evaluates all its columns.
LOCK_ACCOUNTS = """
WITH locked AS (
    SELECT id, (SELECT balance FROM accounts WHERE accounts.id = account_id FOR UPDATE) AS balance
    FROM orders WHERE id % 1000 = 1)
SELECT count(*) FROM locked"""


@pytest.fixture(scope="module")
def cluster(shared_cluster: Cluster) -> Cluster:
    shared_cluster.query(SETUP)
    return shared_cluster


def get_rival_outcome(cluster: Cluster, setting: str) -> str | None:
    """Returns the tag or the SQLSTATE of an UPDATE of an account that another transaction has locked."""
    with cluster.connect_postgres() as holder, cluster.connect_postgres() as rival, holder.transaction():
        holder.execute(setting.encode())
        assert holder.execute(LOCK_ACCOUNTS).fetchall() == [(200,)]
        rival.execute("SET lock_timeout = '1s'")
        try:
            return rival.execute("UPDATE accounts SET balance = 0 WHERE id = 1").statusmessage
        except psycopg.Error as error:
            return error.sqlstate


def test_account_is_locked(cluster: Cluster) -> None:
    assert get_rival_outcome(cluster, "SELECT") == "55P03"


def test_without_offload_control(cluster: Cluster) -> None:
    assert get_rival_outcome(cluster, "SET waterline.enable_offload = off") == "55P03"


def test_unread_column_of_a_materialized_query_raises_its_error(cluster: Cluster) -> None:
    with pytest.raises(psycopg.errors.InvalidArgumentForPowerFunction):
        cluster.query("WITH roots AS MATERIALIZED (SELECT id, sqrt(-id) FROM orders) SELECT count(*) FROM roots")
