"""`waterline purge` removes the replaced values of a column that was the primary key."""

import pytest

from harness import Cluster
from regressions.test_purge_keeps_unmaintained_index import insert_customers
from regressions.test_purge_skips_invalid_index import count_stored_values


@pytest.mark.parametrize(
    "is_rewritten", [pytest.param(False, marks=pytest.mark.xfail(reason="known issue", strict=True)), True]
)
def test_purge_removes_the_values_of_a_former_key(start_cluster, is_rewritten: bool) -> None:
    cluster: Cluster = start_cluster(computes=1)
    cluster.query("CREATE TABLE customers (id int, passport_number text PRIMARY KEY)")
    sample = insert_customers(cluster)
    cluster.query("ALTER TABLE customers DROP CONSTRAINT customers_pkey")
    cluster.query("UPDATE customers SET passport_number = ''")
    if is_rewritten:
        cluster.query("VACUUM FULL customers")
    cluster.run_command("purge", "customers")
    assert count_stored_values(cluster, sample) == 0
