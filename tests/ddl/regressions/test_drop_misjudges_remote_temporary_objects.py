"""A drop must have the same outcome on whichever node the temporary objects that depend on its target are."""

import uuid

import pytest

from harness import Cluster
from harness.sessions import open_sessions

# The permanent objects, the temporary objects, the drop, and its SQLSTATE in PostgreSQL.
CASES = {
    "attribute_cascade": (
        "CREATE TYPE item AS (id int, note text); CREATE TABLE items OF item",
        "CREATE TEMPORARY VIEW notes AS SELECT note FROM items",
        "ALTER TYPE item DROP ATTRIBUTE note CASCADE",
        None,
    ),
    "role_after_cascade": (
        "CREATE TABLE orders (id int)",
        "SET ROLE {role}; CREATE TEMPORARY VIEW recent_orders AS TABLE orders; RESET ROLE",
        "DROP TABLE orders CASCADE; DROP ROLE {role}",
        None,
    ),
    "owned_table_and_view": (
        "CREATE TABLE orders (id int); ALTER TABLE orders OWNER TO {role}",
        "SET ROLE {role}; CREATE TEMPORARY VIEW recent_orders AS TABLE orders; RESET ROLE",
        "DROP OWNED BY {role}",
        None,
    ),
    "new_owner_after_reassignment": (
        "CREATE ROLE {role}_new",
        "SET ROLE {role}; CREATE TEMPORARY TABLE staged_orders (id int); RESET ROLE",
        "REASSIGN OWNED BY {role} TO {role}_new; DROP ROLE {role}_new",
        "2BP01",
    ),
}


def check_drop_outcome(cluster: Cluster, case: str, compute_index: int) -> None:
    permanent_objects, temporary_objects, drop, expected_sqlstate = CASES[case]
    role = f"role_{uuid.uuid4().hex}"
    cluster.query(f"CREATE ROLE {role} SUPERUSER")
    with open_sessions(cluster, 0, compute_index) as (migration, user):
        migration.run_checked(permanent_objects.format(role=role))
        user.run_checked(temporary_objects.format(role=role))
        assert migration.start(drop.format(role=role)).result().sqlstate == expected_sqlstate


@pytest.mark.parametrize("case", CASES)
def test_objects_on_other_node(shared_cluster: Cluster, case: str):
    check_drop_outcome(shared_cluster, case, compute_index=1)


@pytest.mark.parametrize("case", CASES)
def test_objects_on_same_node_control(shared_cluster: Cluster, case: str):
    check_drop_outcome(shared_cluster, case, compute_index=0)
