"""ClickHouse must keep as many digits of a quoted constant or a quotient through the catalog as on plain Parquet."""

from collections.abc import Iterator

import pytest

from harness import Cluster
from harness.parquet_control import ControlledEngine, attach_with_control

FILTER_QUERY = "SELECT id FROM rates WHERE {} = '0.0000000001'"
QUERIES = {
    "equality": FILTER_QUERY,
    "range": "SELECT id FROM rates WHERE {} < '0.0000000001'",
    "quotient": "SELECT {} / 3 FROM rates WHERE id = 2",
}


@pytest.fixture(scope="module")
def engine(shared_cluster: Cluster) -> Iterator[ControlledEngine]:
    shared_cluster.query("""
        CREATE TABLE rates (id int, plain_rate numeric, wide_rate numeric(38,18), narrow_rate numeric(18,9));
        INSERT INTO rates VALUES (1, 0, 0, 0), (2, 1, 1, 1);
    """)
    shared_cluster.tier()
    with attach_with_control(shared_cluster, "clickhouse", "rates") as engine:
        yield engine


@pytest.mark.parametrize("column", ["plain_rate", "wide_rate"])
@pytest.mark.parametrize("case", QUERIES)
@pytest.mark.xfail(
    strict=True,
    raises=AssertionError,
    reason="wrong answer: ClickHouse gets a plain `numeric` or a `numeric(38,18)` as `Decimal(76, 9)`, and truncates a "
    "quoted constant or a quotient to 9 fractional digits, so `rate = '0.0000000001'` matches 0. "
    "Use `rate::decimal(76,20)`.",
)
def test_rescaled_column_equals_parquet(engine: ControlledEngine, case: str, column: str) -> None:
    engine.assert_equals_control(QUERIES[case].format(column))


@pytest.mark.parametrize("case", QUERIES)
def test_cast_to_a_larger_scale_equals_postgres(engine: ControlledEngine, case: str) -> None:
    engine.assert_equals_postgres(QUERIES[case].format("plain_rate::decimal(76,20)"))


def test_declared_scale_of_nine_control(engine: ControlledEngine) -> None:
    engine.assert_dialect_differs(FILTER_QUERY.format("narrow_rate"))
