"""SERIALIZABLE must exclude write skew, also if a table that a transaction reads got new storage after its snapshot."""

import pytest

from harness.sessions import open_sessions

BEGIN = "BEGIN ISOLATION LEVEL SERIALIZABLE"
TOTAL = "SELECT (SELECT balance FROM savings) + (SELECT balance FROM checking)"
SCHEMA = """CREATE TABLE savings (id int PRIMARY KEY, balance int); INSERT INTO savings VALUES (1, 50);
            CREATE TABLE checking (id int PRIMARY KEY, balance int); INSERT INTO checking VALUES (1, 50)"""


def run_withdrawals(cluster, maintenance_sql: str) -> str:
    """Each transaction withdraws 100 if it reads a total of 100. Returns the final total."""
    with open_sessions(cluster, 0, 1) as (first, second):
        first.run_checked(SCHEMA)
        first.run_checked(BEGIN)
        first.run_checked("SELECT balance FROM checking")
        second.run_checked(maintenance_sql)
        second.run_checked(BEGIN)
        assert second.run(TOTAL) == "100"
        second.run_checked("UPDATE savings SET balance = balance - 100")
        second.run_checked("COMMIT")
        if first.run(TOTAL) == "100":
            first.run("UPDATE checking SET balance = balance - 100")
        first.run("COMMIT")
        return second.run(TOTAL)


@pytest.mark.parametrize("maintenance_sql", ["VACUUM FULL savings", "CLUSTER savings USING savings_pkey"])
@pytest.mark.xfail(reason="known issue", strict=True)
def test_write_skew_is_refused_after_a_rewrite(shared_cluster, maintenance_sql):
    assert run_withdrawals(shared_cluster, maintenance_sql) == "0"


@pytest.mark.xfail(reason="known issue", strict=True)
def test_write_skew_with_truncate_is_refused(shared_cluster):
    """Each transaction empties one table if it reads a row in the other."""
    with open_sessions(shared_cluster, 0, 1) as (first, second):
        first.run_checked(SCHEMA)
        first.run_checked(BEGIN)
        first.run_checked("SELECT balance FROM checking")
        second.run_checked(BEGIN)
        assert second.run("SELECT count(*) FROM checking") == "1"
        second.run_checked("TRUNCATE savings")
        second.run_checked("COMMIT")
        if first.run("SELECT count(*) FROM savings") == "1":
            first.run("DELETE FROM checking")
        first.run("COMMIT")
        assert second.run("SELECT count(*) FROM checking") == "1"


def test_write_skew_is_refused_control(shared_cluster):
    assert run_withdrawals(shared_cluster, "VACUUM savings") == "0"
