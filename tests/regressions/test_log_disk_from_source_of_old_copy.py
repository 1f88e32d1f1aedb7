"""At an upgrade, a log disk of the source of a `restore --from` by a0916a8 must not overwrite the other two logs."""

import shutil
from contextlib import suppress

import pytest

from harness import Cluster, CommandError
from upgrade.archive import extract_archive

QUERY = "SELECT id FROM orders ORDER BY id"


@pytest.mark.xfail(reason="known issue", strict=False)
def test_majority_keeps_its_commits_beside_a_disk_of_the_source():
    with extract_archive(2, "-copied") as directory:
        shutil.rmtree(directory / "log-2")
        (directory / "old-disk").rename(directory / "log-2")
        with suppress(CommandError), Cluster.create(directory, timeout=10):
            pass

        # The documented remedy: log-2 gets an empty directory, and the two other disks are kept.
        shutil.rmtree(directory / "log-2")
        with Cluster.create(directory, timeout=30) as cluster:
            assert cluster.query(QUERY) == [(1,), (2,)]


def test_copy_keeps_its_commits_with_its_own_disks_control():
    with extract_archive(2, "-copied") as directory, Cluster.create(directory) as cluster:
        assert cluster.query(QUERY) == [(1,), (2,)]
