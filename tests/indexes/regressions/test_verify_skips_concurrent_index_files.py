"""`waterline verify --bucket-only` must compare each valid btree index with its table, however it was built."""

import re

import pytest

from harness import Cluster
from upgrade.releases import NEXT_RELEASE, SIMULATION_VARIABLE, VERSION_4_RELEASE

SCHEMA = """
CREATE TABLE orders (id int PRIMARY KEY, customer_id int);
INSERT INTO orders SELECT id, id % 10 FROM generate_series(1, 1000) AS id"""
CREATE_INDEX = "CREATE INDEX by_customer ON orders (customer_id)"
CREATE_CONCURRENTLY = CREATE_INDEX.replace("INDEX", "INDEX CONCURRENTLY")


def count_checked_indexes(cluster: Cluster) -> int:
    cluster.tier()
    return int(re.findall(r"(\d+) indexes", cluster.run_command("verify", "--bucket-only"))[0])


def check_index_is_counted(cluster: Cluster, statements: list[str]) -> None:
    cluster.query(f"DROP TABLE IF EXISTS orders; {SCHEMA}")
    old_count = count_checked_indexes(cluster)
    for statement in statements:
        cluster.query(statement)
    assert cluster.query("SELECT indisvalid FROM pg_index WHERE indexrelid = 'by_customer'::regclass") == [(True,)]
    assert count_checked_indexes(cluster) - old_count == 1


@pytest.mark.parametrize(
    "statements",
    [
        [CREATE_CONCURRENTLY],
        [f"{CREATE_CONCURRENTLY} WHERE id < 9"],
        [CREATE_INDEX, "REINDEX INDEX CONCURRENTLY by_customer"],
    ],
    ids=["create", "partial", "reindex"],
)
def test_concurrently_built_index_is_checked(shared_cluster: Cluster, statements: list[str]) -> None:
    check_index_is_counted(shared_cluster, statements)


def test_plain_index_control(shared_cluster: Cluster) -> None:
    check_index_is_counted(shared_cluster, [CREATE_INDEX])


def test_index_of_version_4_is_checked_after_upgrade(monkeypatch: pytest.MonkeyPatch, start_cluster) -> None:
    monkeypatch.setenv(SIMULATION_VARIABLE, VERSION_4_RELEASE)
    cluster = start_cluster(computes=1, log_nodes=1, page_servers=1)
    cluster.query(SCHEMA)
    cluster.query(CREATE_CONCURRENTLY)
    old_count = count_checked_indexes(cluster)
    cluster.stop()
    monkeypatch.setenv(SIMULATION_VARIABLE, NEXT_RELEASE)
    cluster.start()
    cluster.run_command("upgrade finalize")
    cluster.restart_node("compute-0")
    assert count_checked_indexes(cluster) - old_count == 1
