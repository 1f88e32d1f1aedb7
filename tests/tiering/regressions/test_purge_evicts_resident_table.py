"""A resident table stays on the page server while a purge runs beside bulk inserts."""

import pytest

from tiering.regressions.test_purge_fails_beside_bulk_inserts import purge_during_inserts


@pytest.mark.parametrize("disk_budget", ["128MiB", "1GiB"])
def test_resident_table_is_not_loaded_again(start_cluster, disk_budget: str) -> None:
    cluster = purge_during_inserts(start_cluster, disk_budget)
    assert "loaded a resident table" not in cluster.read_log("pageserver-0")
