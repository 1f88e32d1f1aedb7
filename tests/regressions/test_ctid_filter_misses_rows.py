"""The filter of an UPDATE, DELETE or locking SELECT must see the `ctid` that the same transaction has read."""

import pytest

from harness.sessions import open_sessions

CONDITIONS = ["ctid::text = '{ctid}'", "ctid = '{ctid}' OR amount = 99", "amount < 3 AND ctid <> '{other_ctid}'"]


def run_with_ctid_filter(cluster, template: str) -> str:
    """Each of CONDITIONS selects exactly the row with amount 1."""
    with open_sessions(cluster, 0) as (session,):
        session.run_checked("CREATE TABLE payments (amount int); INSERT INTO payments VALUES (1), (2), (3)")
        session.run_checked("BEGIN")
        ctid, other_ctid = (session.run(f"SELECT ctid FROM payments WHERE amount = {amount}") for amount in (1, 2))
        return session.run(template.format(ctid=ctid, other_ctid=other_ctid))


@pytest.mark.parametrize("condition", CONDITIONS)
@pytest.mark.parametrize(
    "template", ["DELETE FROM payments WHERE {} RETURNING amount", "SELECT amount FROM payments WHERE {} FOR UPDATE"]
)
@pytest.mark.xfail(reason="known issue", strict=True)
def test_locking_scan_filters_by_ctid(shared_cluster, template, condition):
    assert run_with_ctid_filter(shared_cluster, template.format(condition)) == "1"


@pytest.mark.parametrize("condition", CONDITIONS)
def test_plain_scan_filters_by_ctid_control(shared_cluster, condition):
    assert run_with_ctid_filter(shared_cluster, f"SELECT amount FROM payments WHERE {condition}") == "1"
