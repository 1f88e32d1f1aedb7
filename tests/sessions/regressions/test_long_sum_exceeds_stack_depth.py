"""An expression that PostgreSQL evaluates with the default `max_stack_depth` must not exceed that limit."""

import psycopg
import pytest

from harness import Cluster
from harness.stock_postgres import run_stock_postgres

# Both servers' limits depend on the compiler's frame sizes, so this count is far from either.
TERM_COUNT = 2500


def check_long_sum(url: str) -> None:
    with psycopg.connect(url, autocommit=True) as connection:
        assert connection.execute(b"SELECT " + b" + ".join([b"1"] * TERM_COUNT)).fetchall() == [(TERM_COUNT,)]


@pytest.mark.xfail(
    strict=True,
    raises=psycopg.errors.StatementTooComplex,
    reason="other: A deeply nested expression, such as a sum of 2,500 terms, fails with 54001 at a `max_stack_depth` "
    "that suffices for PostgreSQL.",
)
def test_long_sum_is_evaluated(cluster: Cluster) -> None:
    check_long_sum(cluster.get_postgres_url())


def test_stock_postgres_control() -> None:
    with run_stock_postgres() as url:
        check_long_sum(url)
