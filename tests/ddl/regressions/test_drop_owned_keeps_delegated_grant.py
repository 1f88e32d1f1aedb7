"""DROP OWNED must revoke the privileges that its user has granted on a temporary table of another compute node."""

import uuid

import pytest

from harness import Cluster
from harness.sessions import open_sessions


def check_grant_is_revoked(cluster: Cluster, compute_index: int, is_membership_committed: bool) -> None:
    manager, guest = (f"{name}_{uuid.uuid4().hex}" for name in ("manager", "guest"))
    with open_sessions(cluster, 0, compute_index) as (administrator, table_session):
        administrator.run_checked(f"CREATE ROLE {guest}; CREATE ROLE {manager}")
        table_session.run_checked(
            f"CREATE TEMP TABLE staging (id int); GRANT ALL ON staging TO {manager} WITH GRANT OPTION;"
            f"SET ROLE {manager}; GRANT SELECT ON staging TO {guest}; SET ROLE {guest}"
        )
        assert table_session.run("SELECT count(*) FROM staging") == "0"
        administrator.run_checked(f"BEGIN; GRANT {guest} TO {manager}")
        if is_membership_committed:
            administrator.run_checked("COMMIT AND CHAIN")
        administrator.run_checked(f"SET ROLE {manager}; DROP OWNED BY {guest}; COMMIT")
        assert table_session.run("SELECT count(*) FROM staging") == "42501"


@pytest.mark.parametrize("is_membership_committed", [False, True])
def test_table_on_other_node(shared_cluster: Cluster, is_membership_committed: bool):
    check_grant_is_revoked(shared_cluster, 1, is_membership_committed)


@pytest.mark.parametrize("is_membership_committed", [False, True])
def test_table_on_same_node_control(shared_cluster: Cluster, is_membership_committed: bool):
    check_grant_is_revoked(shared_cluster, 0, is_membership_committed)
