"""DROP must see the temporary objects that depend on its target, on every node."""

import pytest

from harness import Cluster
from harness.sessions import open_sessions


def check_cascade(cluster: Cluster, reader_compute_index: int) -> None:
    with open_sessions(cluster, 0, reader_compute_index) as (owner, reader):
        owner.run_checked("CREATE TYPE mood AS ENUM ('happy')")
        reader.run_checked("CREATE TEMPORARY TABLE answers AS SELECT 1 AS id, 'happy'::mood AS answer")
        owner.run_checked("DROP TYPE mood CASCADE")
        assert reader.run("SELECT * FROM answers") == "1"


@pytest.mark.xfail(reason="known issue", strict=True)
def test_drop_cascades_to_another_node(shared_cluster: Cluster):
    check_cascade(shared_cluster, 1)


def test_drop_cascades_on_one_node_control(shared_cluster: Cluster):
    check_cascade(shared_cluster, 0)
