"""Writes the archive of a cluster in which the cleanup of a canceled build has marked valid indexes as unmaintained.

WATERLINE_BINARY=BUILD/waterline PYTHONPATH=tests .tools/python/bin/python -m upgrade.damaged_indexes

BUILD is a development build of commit 6443409e, which has the fail point, and the race at cluster version 4.
"""

import os
import tempfile
from pathlib import Path

from harness import Cluster
from harness.fail_points import DIRECTORY_VARIABLE, FailPoints
from indexes.regressions.test_superseded_build_cleanup_races import SCHEMA, cancel_build_and_pause
from upgrade.archive import pack_cluster
from upgrade.releases import SIMULATION_VARIABLE, VERSION_4_RELEASE

ARCHIVE_SUFFIX = "-damaged-indexes"


def write_history(cluster: Cluster, fail_points: FailPoints) -> None:
    """A purge drops the storage of `purged.by_reference`. `public.by_reference` keeps its storage and its mark."""
    cluster.query("CREATE SCHEMA purged; ALTER DATABASE postgres SET search_path = purged")
    cluster.query(SCHEMA)
    cancel_build_and_pause(cluster, fail_points, commits_before_pause=False)
    cluster.run_command("status", "--wait", 60)
    cluster.run_command("purge", "purged.orders")
    cluster.query("ALTER DATABASE postgres RESET search_path")
    cluster.query(SCHEMA)
    cancel_build_and_pause(cluster, fail_points, commits_before_pause=False)
    cluster.run_command("status", "--wait", 60)


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as name, tempfile.TemporaryDirectory() as fail_point_directory:
        # Under root, PostgreSQL runs as another user.
        Path(name).chmod(0o711)
        Path(fail_point_directory).chmod(0o777)
        os.environ.update({DIRECTORY_VARIABLE: fail_point_directory, SIMULATION_VARIABLE: VERSION_4_RELEASE})
        with Cluster.create(Path(name), log_nodes=1, page_servers=1, computes=2) as damaged_cluster:
            write_history(damaged_cluster, FailPoints(Path(fail_point_directory)))
        pack_cluster(damaged_cluster, 4, ARCHIVE_SUFFIX)
