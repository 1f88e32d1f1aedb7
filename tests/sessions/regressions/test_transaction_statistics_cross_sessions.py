"""`pg_stat_xact_user_tables` must not show a session the counts of other sessions."""

import psycopg

from harness import Cluster
from harness.stock_postgres import run_stock_postgres


def list_inserted_counts(url: str) -> list[int]:
    """Returns the count that a session which inserts nothing sees after each INSERT of another session."""
    counts = []
    with psycopg.connect(url, autocommit=True) as writer, psycopg.connect(url, autocommit=True) as reader:
        writer.execute("CREATE TABLE orders (id int)")
        for _ in range(30):
            writer.execute("INSERT INTO orders VALUES (1)")
            [(count,)] = reader.execute("SELECT n_tup_ins FROM pg_stat_xact_user_tables WHERE relname = 'orders'")
            counts.append(count)
    return counts


def test_reader_has_no_insert_count(cluster: Cluster):
    assert set(list_inserted_counts(cluster.get_postgres_url())) == {0}


def test_reader_has_no_insert_count_control():
    with run_stock_postgres() as url:
        assert set(list_inserted_counts(url)) == {0}
