"""A damaged column file of one table does not stop the tiering of the others."""

import pytest

from harness import Cluster
from harness.bucket import list_current_files


def check_tiering_after_update(cluster: Cluster, is_damaged: bool) -> None:
    cluster.query("CREATE TABLE accounts (id int PRIMARY KEY, balance int); CREATE TABLE orders (id int PRIMARY KEY)")
    cluster.query("INSERT INTO accounts SELECT generate_series(1, 1000), 0")
    cluster.tier()
    [path] = [path for path in list_current_files(cluster) if "system" not in path.parts]
    if is_damaged:
        path.write_bytes(bytes(path.stat().st_size))
    cluster.query("UPDATE accounts SET balance = 1 WHERE id = 1; INSERT INTO orders VALUES (1)")
    cluster.run_command("tier", "--timeout=20")
    assert cluster.query("SELECT count(*) FROM orders", "duckdb") == [(1,)]


@pytest.mark.xfail(reason="known issue", strict=True)
def test_other_tables_are_tiered_after_an_update_in_a_damaged_file(start_cluster) -> None:
    check_tiering_after_update(start_cluster(computes=1), is_damaged=True)


def test_tiering_after_an_update_control(start_cluster) -> None:
    check_tiering_after_update(start_cluster(computes=1), is_damaged=False)
