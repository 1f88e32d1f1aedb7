"""A running `waterline migrate` keeps following its source after a rotation of `cluster_secret`."""

import secrets
import time
from pathlib import Path

from harness import Cluster, wait_until
from harness.migration import create_migration
from harness.rotation import PROPAGATION_SECONDS, set_credential
from harness.stock_postgres import run_stock_postgres


def rotate_cluster_secret(cluster: Cluster) -> None:
    old_value, new_value = cluster.get_config()["credentials"]["cluster_secret"], secrets.token_hex()
    for values in ([old_value, new_value], [new_value, old_value], [new_value]):
        set_credential(cluster, "cluster_secret", *values)
        time.sleep(PROPAGATION_SECONDS)


def test_migration_follows_after_a_rotation(start_cluster, tmp_path: Path) -> None:
    cluster = start_cluster(computes=1)
    with (
        run_stock_postgres("wal_level=logical") as url,
        create_migration(cluster, url, "shop", tmp_path) as migration,
    ):

        def get_state() -> tuple[str, int]:
            return migration.get_status()["phase"], len(migration.query_target("SELECT id FROM orders"))

        migration.query_source("CREATE TABLE orders (id int PRIMARY KEY); INSERT INTO orders VALUES (1)")
        migration.start_migration()
        rotate_cluster_secret(cluster)
        # The worker opens new connections after this command, as it does after the restart of a compute node.
        migration.run_command("verify")
        migration.query_source("INSERT INTO orders VALUES (2)")
        wait_until(lambda: get_state() != ("following", 1), "the second row")
        assert get_state() == ("following", 2)
