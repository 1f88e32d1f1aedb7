"""Temporary tables count toward the `disk_budget` of a compute node."""

import contextlib

import psycopg
import pytest

from harness import Cluster, wait_until
from harness.live_files import get_directory_size

MIB = 1 << 20
DISK_BUDGET_BYTES = 64 * MIB
ROWS_QUERY = "SELECT repeat(md5(i::text), 30) AS payload FROM generate_series(1, 1000) AS a, generate_series(1, 250) i"
# Two such tables exceed the budget.
REPORT_ROW_COUNT = 40_000
CREATE_REPORT = f"CREATE TEMPORARY TABLE report AS {ROWS_QUERY} LIMIT {REPORT_ROW_COUNT}"


@pytest.fixture(scope="module")
def small_cluster(start_shared_cluster) -> Cluster:
    return start_shared_cluster({"compute.disk_budget": DISK_BUDGET_BYTES}, computes=1)


def measure_directory(cluster: Cluster) -> int:
    return get_directory_size(cluster.directory / "compute-0")


def test_temporary_table_stays_within_the_budget(small_cluster):
    initial_bytes = measure_directory(small_cluster)
    with small_cluster.connect_postgres() as connection:
        with contextlib.suppress(psycopg.errors.DiskFull, psycopg.errors.ConfigurationLimitExceeded):
            connection.execute(f"CREATE TEMPORARY TABLE report AS {ROWS_QUERY}")
        assert measure_directory(small_cluster) - initial_bytes <= DISK_BUDGET_BYTES


@pytest.mark.parametrize(
    "statement",
    [
        f"INSERT INTO report {ROWS_QUERY}",
        f"INSERT INTO report {ROWS_QUERY} ON CONFLICT DO NOTHING",
        "COPY report FROM PROGRAM 'while [ $((i += 1)) -lt 99999 ]; do printf \"%01000d\\n\" 0; done'",
        "UPDATE report SET payload = reverse(payload)",
        "ALTER TABLE report ADD id serial",
        "CREATE INDEX ON report (payload) WITH (deduplicate_items = off);" * 20,
    ],
    ids=["INSERT", "upsert", "COPY", "UPDATE", "rewrite", "indexes"],
)
def test_each_kind_of_growth_fails(small_cluster, statement):
    with small_cluster.connect_postgres() as connection:
        connection.execute(CREATE_REPORT)
        with pytest.raises(psycopg.errors.DiskFull):
            connection.execute(statement)
        assert connection.execute("SELECT count(*) FROM report").fetchall() == [(REPORT_ROW_COUNT,)]
        connection.execute("DROP TABLE report")


def try_create_report(connection: psycopg.Connection) -> bool:
    with contextlib.suppress(psycopg.errors.DiskFull):
        connection.execute(f"{CREATE_REPORT}; DROP TABLE report")
        return True
    return False


@pytest.mark.parametrize("settings", [{}, {"settings.backend_pool_size": 0}], ids=["pooled", "dedicated"])
def test_sessions_share_and_release_the_budget(start_cluster, settings):
    cluster = start_cluster({"compute.disk_budget": DISK_BUDGET_BYTES} | settings, computes=1)
    with cluster.connect_postgres() as holder, cluster.connect_postgres() as other:
        for create_statement, release_statement in [
            (CREATE_REPORT, "DROP TABLE report"),
            (f"{CREATE_REPORT}; CREATE INDEX ON report (payload)", "TRUNCATE report"),
            (CREATE_REPORT, "DISCARD ALL"),
            (f"{CREATE_REPORT}; DELETE FROM report", "VACUUM report"),
            (f"BEGIN; {CREATE_REPORT}", "ROLLBACK"),
            ("BEGIN;" + CREATE_REPORT.replace(" AS ", " ON COMMIT DROP AS ", 1), "COMMIT"),
            ("BEGIN;" + CREATE_REPORT.replace(" AS ", " ON COMMIT DELETE ROWS AS ", 1), "COMMIT"),
        ]:
            holder.execute(create_statement)
            assert not try_create_report(other), create_statement
            holder.execute(release_statement)
            assert try_create_report(other), release_statement
            holder.execute("DISCARD TEMP")
        holder.execute(CREATE_REPORT)
        holder.close()
        wait_until(lambda: try_create_report(other))


def test_temporary_file_stays_within_the_budget_control(small_cluster):
    with pytest.raises(psycopg.errors.ConfigurationLimitExceeded):
        small_cluster.query(f"WITH report AS MATERIALIZED ({ROWS_QUERY}) SELECT count(payload) FROM report")
