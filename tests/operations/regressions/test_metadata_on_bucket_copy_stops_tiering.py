"""Tiering resumes once a metadata service that was started with a copy of the prefix has the right one again."""

import time

from harness import Cluster
from operations.regressions.test_fold_lands_in_bucket_copy import copy_prefix


def restart_metadata_service(cluster: Cluster, prefix: str) -> None:
    old_prefix = cluster.get_config()["object_store"]["prefix"]
    cluster.replace_config(cluster.config_path.read_text().replace(f'prefix = "{old_prefix}"', f'prefix = "{prefix}"'))
    cluster.restart_node("metadata-0", is_waiting=False)


def check_tiering_resumes(start_cluster, wrong_prefix: str, retention_seconds: int = 7200) -> None:
    cluster = start_cluster({"object_store.prefix": "original", "settings.retention_seconds": retention_seconds})
    cluster.query("CREATE TABLE orders (id int PRIMARY KEY); INSERT INTO orders SELECT generate_series(1, 100)")
    cluster.run_command("tier", "--compact")
    time.sleep(4)
    copy_prefix(cluster, "copy")
    restart_metadata_service(cluster, wrong_prefix)
    cluster.query("INSERT INTO orders SELECT generate_series(101, 200)")
    time.sleep(5)

    restart_metadata_service(cluster, "original")
    cluster.run_command("tier", "--evict", "--timeout=20")
    assert cluster.query("SELECT count(*) FROM orders") == [(200,)]


def test_metadata_service_with_a_copy_of_the_prefix(start_cluster):
    check_tiering_resumes(start_cluster, "copy")


def test_retention_ends_while_the_metadata_service_has_the_copy(start_cluster):
    check_tiering_resumes(start_cluster, "copy", retention_seconds=6)


def test_metadata_service_with_an_empty_prefix_control(start_cluster):
    check_tiering_resumes(start_cluster, "empty")
