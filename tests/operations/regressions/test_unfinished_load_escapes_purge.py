"""A successful `waterline purge` must leave no deleted row in the bucket, also after a load of the table has failed."""

import re
import subprocess
from contextlib import suppress

import pyarrow.parquet
import pytest

from harness import Cluster, CommandError, wait_until
from harness.bulk import count_table_objects

ERASED_EMAIL = "erased@example.com"
SHORT_PERIODS = {"settings.retention_seconds": 1, "settings.max_scan_seconds": 1, "settings.fold_interval_ms": 200}
COLLECTION_TIMEOUT_SECONDS = 120


def count_objects_with_erased_row(cluster: Cluster) -> int:
    [(storage_id,)] = cluster.query("SELECT relfilenode::bigint FROM pg_class WHERE relname = 'customers'")
    object_count = 0
    for path in cluster.list_objects(f"tables/{storage_id}/data/*.parquet"):
        with suppress(FileNotFoundError):
            object_count += ERASED_EMAIL in pyarrow.parquet.read_table(path)["email"].to_pylist()
    return object_count


def fail_load_by_concurrent_insert(cluster: Cluster, path) -> None:
    """The application inserts one row while the load runs."""
    command = [cluster.binary, "load", "--dir", cluster.directory, "customers", path]
    with cluster.connect_postgres() as connection:
        connection.execute("BEGIN; INSERT INTO customers VALUES (100, 'new@example.com')")
        with subprocess.Popen(command, stderr=subprocess.PIPE, text=True) as process:
            wait_until(lambda: count_table_objects(cluster, "customers"), "a staged file")
            connection.execute("COMMIT")
            # The background purge may discard the load first.
            assert re.search("not empty|is not open", process.communicate()[1])


def delete_customer(start_cluster, path, settings: dict) -> Cluster:
    cluster: Cluster = start_cluster(SHORT_PERIODS | settings, log_nodes=1, page_servers=1, computes=1)
    cluster.query("CREATE TABLE customers (id int PRIMARY KEY, email text)")
    path.write_text(f"1,{ERASED_EMAIL}\n2,kept@example.com\n")
    fail_load_by_concurrent_insert(cluster, path)
    # The error of the load recommends COPY.
    cluster.run_psql("-c", f"\\copy customers FROM '{path}' CSV")
    cluster.query("DELETE FROM customers WHERE id = 1")
    return cluster


def wait_for_erasure(cluster: Cluster) -> None:
    def is_row_erased() -> bool:
        # Each fold lets the collector pass the earlier manifests.
        cluster.query("UPDATE customers SET email = email WHERE id = 100")
        return count_objects_with_erased_row(cluster) == 0

    wait_until(is_row_erased, "the erasure of the row", COLLECTION_TIMEOUT_SECONDS)


def test_purge_fails_until_the_load_is_aborted(start_cluster, tmp_path):
    cluster = delete_customer(start_cluster, tmp_path / "customers.csv", {})
    with pytest.raises(CommandError, match=r"unfinished load.*`waterline load postgres\.public\.customers --abort`"):
        cluster.run_command("purge", "customers")
    cluster.run_command("load", "postgres.public.customers", "--abort")
    cluster.run_command("purge", "customers")
    wait_for_erasure(cluster)


def test_background_purge_discards_the_load(start_cluster, tmp_path):
    wait_for_erasure(
        delete_customer(start_cluster, tmp_path / "customers.csv", {"settings.max_purge_delay_seconds": 3})
    )
