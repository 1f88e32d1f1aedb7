"""While `waterline.read_lsn` is set, a statement that replaces current rows or sequence state fails with 25006."""

import psycopg
import pytest

from harness import Cluster

READ_ONLY_SQLSTATE = "25006"
# Each scenario has the schema at the pin, the writes after the pin, and the statement that runs at the pin.
SCENARIOS = {
    "truncate": ("CREATE TABLE target (id int)", "INSERT INTO target VALUES (1), (2)", "TRUNCATE target"),
    "truncate_partitioned": (
        "CREATE TABLE target (id int) PARTITION BY LIST (id); CREATE TABLE target_default PARTITION OF target DEFAULT",
        "INSERT INTO target VALUES (1), (2)",
        "TRUNCATE target",
    ),
    "refresh": (
        "CREATE TABLE source (id int); CREATE MATERIALIZED VIEW target AS TABLE source",
        "INSERT INTO source VALUES (1), (2); REFRESH MATERIALIZED VIEW target",
        "REFRESH MATERIALIZED VIEW target",
    ),
    "set_value": ("CREATE SEQUENCE target", "SELECT setval('target', 100)", "SELECT setval('target', 1)"),
    "next_value": ("CREATE SEQUENCE target", "SELECT setval('target', 100)", "SELECT nextval('target')"),
    "delete": ("CREATE TABLE target (id int)", "INSERT INTO target VALUES (1), (2)", "DELETE FROM target"),
    "update_in_with": (
        "CREATE TABLE target (id int)",
        "INSERT INTO target VALUES (1), (2)",
        "WITH changed AS (UPDATE target SET id = 3 RETURNING id) SELECT count(*) FROM changed",
    ),
    "refresh_without_data": (
        "CREATE MATERIALIZED VIEW target AS SELECT 1",
        "SELECT",
        "REFRESH MATERIALIZED VIEW target WITH NO DATA",
    ),
}


@pytest.fixture(scope="module")
def shared_cluster(start_shared_cluster) -> Cluster:
    return start_shared_cluster(computes=1, log_nodes=1, page_servers=1)


def check_statement_is_refused(cluster: Cluster, name: str, schema_sql: str, later_sql: str, statement: str) -> None:
    with cluster.connect_postgres() as connection:
        connection.execute(f"CREATE SCHEMA {name}; SET search_path = {name}; {schema_sql}")
        pinned_lsn = cluster.run_command("pin create", name).split()[1]
        connection.execute(later_sql)
        expected_rows = sorted(connection.execute("TABLE target").fetchall())
        connection.execute(f"SET waterline.read_lsn = {pinned_lsn}")
        sqlstate = None
        try:
            connection.execute(statement)
        except psycopg.Error as error:
            sqlstate = error.sqlstate
        connection.execute("RESET waterline.read_lsn")
        rows = sorted(connection.execute("TABLE target").fetchall())
        assert (sqlstate, rows) == (READ_ONLY_SQLSTATE, expected_rows)


@pytest.mark.parametrize("name", SCENARIOS)
def test_write_without_a_new_row_is_refused(shared_cluster: Cluster, name: str) -> None:
    check_statement_is_refused(shared_cluster, name, *SCENARIOS[name])


@pytest.mark.parametrize("name", ["truncate", "truncate_partitioned", "refresh"])
def test_write_to_an_indexed_relation_is_refused_control(shared_cluster: Cluster, name: str) -> None:
    schema_sql, later_sql, statement = SCENARIOS[name]
    indexed_schema_sql = f"{schema_sql}; CREATE INDEX ON target (id)"
    check_statement_is_refused(shared_cluster, f"{name}_indexed", indexed_schema_sql, later_sql, statement)


def test_temporary_table_and_explain_are_allowed(shared_cluster: Cluster) -> None:
    with shared_cluster.connect_postgres() as connection:
        connection.execute("CREATE TABLE source AS SELECT 7 AS amount; CREATE TEMP TABLE copy (id serial, amount int)")
        [(lsn,)] = connection.execute("SELECT waterline.current_lsn()").fetchall()
        connection.execute(f"SET waterline.read_lsn = {lsn}")
        connection.execute("EXPLAIN DELETE FROM source; TRUNCATE copy; INSERT INTO copy (amount) TABLE source")
        assert connection.execute("TABLE copy").fetchall() == [(1, 7)]
