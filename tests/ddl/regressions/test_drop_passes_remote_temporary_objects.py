"""A drop that PostgreSQL refuses because of another session's temporary object is refused on every node."""

import uuid

import pytest

from harness import Cluster
from harness.sessions import open_sessions

CHANGES = [
    "DROP ROLE {role}",
    "ALTER TABLE orders DROP total, DROP note CASCADE",
    "BEGIN; SAVEPOINT first; DROP TABLE orders CASCADE; ROLLBACK TO first; DROP TABLE orders",
]


def check_refusal(cluster: Cluster, reader_compute_index: int, change: str) -> None:
    role = f"role_{uuid.uuid4().hex}"
    with open_sessions(cluster, 0, reader_compute_index) as (owner, reader):
        owner.run_checked(f"CREATE TABLE orders (id int, total int, note text); CREATE ROLE {role} SUPERUSER")
        reader.run_checked(f"SET ROLE {role}; CREATE TEMPORARY VIEW totals AS SELECT total FROM orders")
        assert owner.run(change.format(role=role)) == "2BP01"


@pytest.mark.parametrize("change", CHANGES)
def test_drop_is_refused_on_another_node(shared_cluster: Cluster, change: str):
    check_refusal(shared_cluster, 1, change)


@pytest.mark.parametrize("change", CHANGES)
def test_drop_is_refused_on_same_node_control(shared_cluster: Cluster, change: str):
    check_refusal(shared_cluster, 0, change)
