"""An upgraded cluster refuses the prefix of another cluster that has not been upgraded yet."""

import shutil
from contextlib import suppress

import psycopg

from harness import ENGINES, Cluster, CommandError, wait_until
from upgrade.archive import extract_archive, extract_stopped_cluster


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


def check_orders_survive(is_staging_upgraded: bool) -> None:
    # Staging has more manifests than production, and a lower LSN.
    with extract_stopped_cluster(2, "-production") as production, extract_stopped_cluster(2, "-staging") as staging:
        staging.restart_node("object-store")
        for cluster in [production, staging] if is_staging_upgraded else [production]:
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


def test_bucket_of_an_earlier_format_is_not_served():
    check_orders_survive(is_staging_upgraded=False)


def test_bucket_of_an_upgraded_cluster_control():
    check_orders_survive(is_staging_upgraded=True)
