"""While a large CREATE TABLE AS commits, DDL on another table must end within its timeouts and free that table."""

import pytest

from harness import Cluster, wait_until
from harness.bulk import SMALL_LOG, count_file_transfers
from harness.fail_points import FailPoints
from harness.sessions import get_summary, open_sessions

FAIL_POINT = "ddl_after_head_lock"
# The files of these rows exceed the log, so their transfer lasts for as long as the transcoder is paused.
ROW_COUNT = 400_000
ROWS = f"SELECT id, md5(id::text) || md5((-id)::text) AS digest FROM generate_series(1, {ROW_COUNT}) AS id"


@pytest.mark.timeout(300, func_only=True)
def test_ddl_commits_during_the_transfer_of_create_table_as(start_cluster) -> None:
    cluster = start_cluster(SMALL_LOG | {"settings.retry_timeout_ms": 200_000}, log_nodes=1)
    with open_sessions(cluster, 0, 1, 1) as (loader, migrator, reader):
        loader.run_checked("CREATE TABLE orders (id int PRIMARY KEY); INSERT INTO orders VALUES (1)")
        cluster.pause_node("transcoder-0")
        try:
            load = loader.start(f"CREATE TABLE archive AS {ROWS}")
            wait_until(lambda: count_file_transfers(cluster), "the commit of the load", 120)
            assert migrator.run("ALTER TABLE orders ADD note text") == "ALTER TABLE"
            assert reader.run("SELECT id FROM orders WHERE id = 1") == "1"
            assert not load.done(), load.result()
        finally:
            cluster.resume_node("transcoder-0")
        assert get_summary(load) == f"SELECT {ROW_COUNT}"
        assert reader.run("SELECT count(digest) FROM archive") == str(ROW_COUNT)


def test_wait_for_the_commit_of_other_ddl_obeys_timeouts(fail_points: FailPoints, cluster: Cluster) -> None:
    with open_sessions(cluster, 0, 1, 1) as (creator, migrator, reader):
        creator.run_checked("CREATE TABLE orders (id int PRIMARY KEY); INSERT INTO orders VALUES (1)")
        fail_points.enable_point(FAIL_POINT)
        creation = creator.start("CREATE TABLE archive (id int)")
        fail_points.wait_for_pause(FAIL_POINT)
        try:
            for setting, sqlstate in [("lock_timeout", "55P03"), ("statement_timeout", "57014")]:
                migrator.run_checked(f"BEGIN; ALTER TABLE orders ADD note text; SET LOCAL {setting} = '2s'")
                assert migrator.run("COMMIT") == sqlstate
                assert reader.run("SELECT * FROM orders WHERE id = 1") == "1"
        finally:
            fail_points.resume_thread(FAIL_POINT)
        assert get_summary(creation) == "CREATE TABLE"
