"""VACUUM FULL of a system catalog is local to its node, so it must not wait for the DDL of another node."""

import pytest

from harness import Cluster
from harness.sessions import get_summary, open_sessions


@pytest.mark.parametrize("catalog", ["pg_class", "pg_attribute"])
def test_ddl_succeeds_beside_catalog_vacuum(cluster: Cluster, catalog: str):
    with open_sessions(cluster, 0, 1) as (maintainer, creator):
        for table_index in range(20):
            vacuum = maintainer.start(f"VACUUM FULL {catalog}")
            creator.run_checked(f"CREATE TABLE orders_{table_index} (id int PRIMARY KEY)")
            assert get_summary(vacuum) == "VACUUM"


def test_catalog_vacuum_involves_no_other_node(cluster: Cluster):
    cluster.kill_node("compute-1")
    cluster.query("VACUUM FULL pg_class, pg_proc, pg_authid")
    assert "skipping compute-1" not in cluster.read_log("compute-0")
