"""A query must read at one position, also if it calls `set_config` for `waterline.read_lsn`."""

import pytest

from harness import Cluster


def check_counts(cluster: Cluster, setting: str) -> None:
    cluster.query("CREATE TABLE refunds AS SELECT 1 AS id")
    old_lsn = cluster.get_current_lsn()
    cluster.query("INSERT INTO refunds VALUES (2)")
    count = "(SELECT count(*) FROM refunds)"
    [(first_count, _, second_count)] = cluster.query(
        f"SELECT {count}, set_config('{setting}', '{old_lsn}', true), {count}"
    )
    assert (first_count, second_count) == (2, 2)


@pytest.mark.xfail(reason="known issue", strict=True)
def test_setting_changes_within_a_query(cluster: Cluster) -> None:
    check_counts(cluster, "waterline.read_lsn")


def test_other_setting_control(cluster: Cluster) -> None:
    check_counts(cluster, "application_name")
