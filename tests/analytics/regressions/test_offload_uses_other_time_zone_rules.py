"""An offloaded query used the query server's bundled time zone database where PostgreSQL's has other rules."""

import pytest

from harness import Cluster
from harness.offload import explain_offload, fetch_offloaded

# Recent releases of the database have changed these zones.
ZONES = ["Europe/Vilnius", "America/Winnipeg", "America/Vancouver", "America/Asuncion", "Africa/Casablanca"]
EXPRESSIONS = ["instant::timestamp", "instant AT TIME ZONE '{}'", "date_trunc('day', instant, '{}')"]
TOTAL = "SELECT sum(extract(epoch FROM {})) FROM events"


@pytest.fixture(scope="module")
def cluster(shared_cluster: Cluster) -> Cluster:
    shared_cluster.query("""
        CREATE TABLE events AS SELECT 'Europe/Vilnius' AS zone_name, instant
        FROM generate_series(timestamptz '1900-01-01', '2060-01-01', '47 days 5 hours') AS instant""")
    return shared_cluster


@pytest.mark.parametrize("expression", EXPRESSIONS)
def test_results_equal_the_local_ones(cluster: Cluster, expression: str) -> None:
    with cluster.connect_postgres() as connection:
        connection.execute("SET waterline.offload_min_rows = 0")
        for zone in [*ZONES, "America/New_York"]:
            sql = TOTAL.format(expression.format(zone))
            connection.execute(f"SET TimeZone = '{'UTC' if '{}' in expression else zone}'")
            connection.execute("SET waterline.enable_offload = off")
            expected = connection.execute(sql).fetchall()
            connection.execute("SET waterline.enable_offload = on")
            actual = connection.execute(sql).fetchall() if zone in ZONES else fetch_offloaded(cluster, connection, sql)
            assert actual == expected, zone


def test_query_without_local_times_is_offloaded_in_any_zone(cluster: Cluster) -> None:
    with cluster.connect_postgres() as connection:
        for zone in ZONES:
            connection.execute(f"SET waterline.offload_min_rows = 0; SET TimeZone = '{zone}'")
            sql = "SELECT count(*) FROM events WHERE instant < '1900-02-01'"
            assert fetch_offloaded(cluster, connection, sql) == [(1,)]


def test_zone_from_a_column_stays_local(cluster: Cluster) -> None:
    with cluster.connect_postgres() as connection:
        connection.execute("SET waterline.offload_min_rows = 0")
        assert "time zone" in str(explain_offload(connection, TOTAL.format("instant AT TIME ZONE zone_name")).reason)
