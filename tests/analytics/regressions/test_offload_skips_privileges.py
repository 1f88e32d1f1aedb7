"""The query server ran a subquery that PostgreSQL's planner had removed together with its privilege check."""

import pytest

from harness import Cluster
from harness.offload import fetch_offloaded

# The planner gets false, and each later call in the transaction gets true.
CREATE_FUNCTION = """
    CREATE FUNCTION pg_temp.was_called() RETURNS boolean IMMUTABLE LANGUAGE plpgsql AS $$
    BEGIN RETURN set_config('app.calls', concat(current_setting('app.calls', true), 'x'), true) <> 'x'; END $$"""


@pytest.fixture(scope="module")
def cluster(shared_cluster: Cluster) -> Cluster:
    shared_cluster.query("""
        CREATE ROLE analyst;
        CREATE TABLE employees AS SELECT 1 AS id, 100 AS salary; GRANT SELECT (id) ON employees TO analyst;
        CREATE TABLE bonuses AS SELECT 200 AS amount;
        CREATE VIEW payroll AS SELECT salary, (SELECT amount FROM bonuses) FROM employees;
        GRANT SELECT ON payroll TO analyst""")
    return shared_cluster


@pytest.mark.parametrize("subquery", ["SELECT amount FROM bonuses", "SELECT salary FROM employees"])
def test_removed_subquery_reveals_nothing(cluster: Cluster, subquery: str) -> None:
    with cluster.connect_postgres() as connection:
        connection.execute(f"SET waterline.offload_min_rows = 0; SET ROLE analyst; {CREATE_FUNCTION}")
        sql = f"SELECT max(CASE WHEN pg_temp.was_called() THEN ({subquery}) END) FROM employees"
        assert connection.execute(sql).fetchall() == [(None,)]


def test_unused_view_column_has_the_privileges_of_the_owner(cluster: Cluster) -> None:
    with cluster.connect_postgres() as connection:
        connection.execute("SET waterline.offload_min_rows = 0; SET ROLE analyst")
        assert fetch_offloaded(cluster, connection, "SELECT sum(salary) FROM payroll") == [(100,)]
