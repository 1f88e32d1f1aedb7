"""An upgraded cluster refuses the prefix of another cluster that has not been upgraded yet."""

import os
import shutil
from contextlib import suppress
from pathlib import Path

import psycopg
import pytest

from harness import ENGINES, Cluster, CommandError, wait_until
from harness.paths import WATERLINE_BINARY
from upgrade.archive import extract_archive

FORMAT_2_BINARY = os.environ.get("WATERLINE_FORMAT_2_BINARY", "")
needs_earlier_build = pytest.mark.skipif(not FORMAT_2_BINARY, reason="WATERLINE_FORMAT_2_BINARY is not set")


class EarlierCluster(Cluster):
    binary = Path(FORMAT_2_BINARY)


def check_prefix_is_refused(is_other_cluster_upgraded: bool) -> None:
    with extract_archive(2, "-interrupted-ddl") as directory, extract_archive(2, "-pinned-detach") as other_directory:
        if is_other_cluster_upgraded:
            with Cluster.create(other_directory) as other_cluster:
                other_cluster.tier()
        bucket_path = "object-store/objects/waterline"
        prefix_directory = shutil.copytree(other_directory / bucket_path, directory / bucket_path / "other")
        old_paths = set(prefix_directory.rglob("*"))
        with suppress(CommandError), Cluster.create(directory, {"object_store.prefix": "other"}, timeout=10):
            pass
        assert set(prefix_directory.rglob("*")) - old_paths == set()


def test_prefix_of_an_earlier_format_is_not_written():
    check_prefix_is_refused(is_other_cluster_upgraded=False)


def test_prefix_of_an_upgraded_cluster_control():
    check_prefix_is_refused(is_other_cluster_upgraded=True)


def test_log_disk_of_the_other_cluster_is_refused_after_the_upgrade():
    with (
        extract_archive(2, "-interrupted-ddl") as directory,
        extract_archive(2, "-pinned-detach") as other_directory,
        Cluster.create(directory) as cluster,
    ):
        cluster.tier()
        cluster.kill_node("log-2")
        cluster.delete_node_data("log-2")
        shutil.move(other_directory / "log-2", directory)
        cluster.restart_node("log-2", is_waiting=False)
        wait_until(lambda: "must match the bucket: its log" in str(cluster.get_node_status("log-2")), "the refusal")


def check_orders_survive(directory: Path, is_staging_upgraded: bool) -> None:
    with EarlierCluster.create(directory / "a") as production, EarlierCluster.create(directory / "b") as staging:
        for cluster in (production, staging):
            cluster.query("CREATE TABLE orders (id int PRIMARY KEY, total int)")
        # Staging has more manifests than production, and a lower LSN.
        for order_id in range(25):
            staging.query(f"INSERT INTO orders VALUES ({order_id}, 1000)")
            staging.tier()
        with production.connect_postgres() as connection:
            for order_id in range(1000, 1500):
                connection.execute("INSERT INTO orders VALUES (%s, 1)", [order_id])
        for cluster in [production, staging] if is_staging_upgraded else [production]:
            cluster.tier()
            cluster.stop()
            cluster.binary = WATERLINE_BINARY
            cluster.start()
            cluster.tier()

        sql, results, config_text = "SELECT count(*), sum(total) FROM orders", [], production.config_path.read_text()
        with suppress(CommandError, psycopg.Error):
            production.run_local("start", "--timeout=10", *staging.format_bucket_options())
            results.append(production.query(sql))
            production.query("INSERT INTO orders VALUES (1000, 7)")
        production.stop()
        production.replace_config(config_text)
        production.start()
        production.tier()
        results += [production.query(sql, engine) for engine in ENGINES]
        assert all(rows == [(500, 500)] for rows in results), results


@needs_earlier_build
def test_bucket_of_an_earlier_format_is_not_served(tmp_path):
    check_orders_survive(tmp_path, is_staging_upgraded=False)


@needs_earlier_build
def test_bucket_of_an_upgraded_cluster_control(tmp_path):
    check_orders_survive(tmp_path, is_staging_upgraded=True)
