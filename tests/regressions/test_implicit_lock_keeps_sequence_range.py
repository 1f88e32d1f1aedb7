"""With CACHE 1, `nextval` under a statement's own table lock must exceed the value of the previous holder."""

import pytest

from harness import Cluster
from harness.stock_postgres import run_stock_postgres
from regressions.test_weak_lock_keeps_sequence_range import take_successive_versions

LOCK_STATEMENTS = ("LOCK streams IN EXCLUSIVE MODE", "INSERT INTO streams VALUES (2)")


@pytest.mark.xfail(reason="known issue", strict=False)
def test_values_ascend_under_the_lock_of_an_insert(cluster: Cluster) -> None:
    versions = take_successive_versions([cluster.get_postgres_url(index) for index in range(2)], LOCK_STATEMENTS)
    assert versions == sorted(versions)


def test_stock_postgres_control() -> None:
    with run_stock_postgres() as url:
        assert take_successive_versions([url, url], LOCK_STATEMENTS) == [51, 52]
