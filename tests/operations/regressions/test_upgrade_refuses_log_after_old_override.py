"""A cluster that the earlier build runs and verifies after an override starts after the upgrade."""

from harness import ENGINES, Cluster
from upgrade.archive import extract_archive

ORDER_COUNT = 200


def check_upgrade(archive_suffix: str) -> None:
    with extract_archive(2, archive_suffix) as directory, Cluster.create(directory, timeout=60) as cluster:
        cluster.run_command("tier", "--timeout=30")
        for engine in ENGINES:
            assert cluster.query("SELECT count(*) FROM orders", engine) == [(ORDER_COUNT,)]
        cluster.run_command("verify")
        cluster.run_command("status", "--wait=20")


def test_override_with_a_disk_that_ended_below_the_watermark():
    check_upgrade("-lossy-override")


def test_override_with_a_current_disk_control():
    check_upgrade("-lossless-override")
