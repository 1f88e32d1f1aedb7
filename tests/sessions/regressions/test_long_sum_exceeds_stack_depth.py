"""An expression that PostgreSQL evaluates with the default `max_stack_depth` must not exceed that limit."""

import psycopg

from harness import Cluster
from harness.stock_postgres import run_stock_postgres

# Both servers' limits depend on the compiler's frame sizes, so this count is far from either.
TERM_COUNT = 2500


def check_long_sum(url: str) -> None:
    with psycopg.connect(url, autocommit=True) as connection:
        assert connection.execute(b"SELECT " + b" + ".join([b"1"] * TERM_COUNT)).fetchall() == [(TERM_COUNT,)]
        connection.execute("CREATE TABLE t (id int GENERATED ALWAYS AS IDENTITY PRIMARY KEY, n int UNIQUE, total int)")
        total = " + ".join(["n"] * TERM_COUNT)
        for sql in (
            f"INSERT INTO t (n, total) SELECT n, {total} FROM generate_series(1, 2) AS n RETURNING total",
            f"UPDATE t SET total = {total} WHERE {total} > 0 RETURNING total",
            f"SELECT {total} FROM t WHERE {total} > 0",
        ):
            assert sorted(connection.execute(sql.encode())) == [(TERM_COUNT,), (2 * TERM_COUNT,)], sql[:6]


def test_long_sum_is_evaluated(cluster: Cluster) -> None:
    check_long_sum(cluster.get_postgres_url())


def test_stock_postgres_control() -> None:
    with run_stock_postgres() as url:
        check_long_sum(url)
