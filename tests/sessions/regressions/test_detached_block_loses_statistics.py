"""The statistics of a transaction include all of its statements."""

import pytest

from harness import Cluster


@pytest.mark.xfail(
    strict=True,
    reason="wrong answer: The `pg_stat_xact_*` views omit the earlier statements of a transaction block, and "
    "`n_live_tup` counts the rows of a block that was rolled back. Set `waterline.enable_detached_blocks` to off.",
)
def test_inserts_of_earlier_statements_are_counted(start_cluster):
    cluster: Cluster = start_cluster({"settings.max_backends": 1}, computes=1)
    cluster.query("CREATE TABLE items (id int PRIMARY KEY)")
    with cluster.connect_postgres(autocommit=False) as block, cluster.connect_postgres() as other:
        block.execute("INSERT INTO items VALUES (1)")
        other.execute("SELECT")
        assert block.execute("SELECT n_tup_ins FROM pg_stat_xact_user_tables").fetchall() == [(1,)]
