"""A query must read at one position, also if it calls `set_config` for `waterline.read_lsn`."""

from harness import Cluster


def check_counts(cluster: Cluster, setting: str) -> None:
    cluster.query("CREATE TABLE refunds AS SELECT 1 AS id")
    old_lsn = cluster.get_current_lsn()
    cluster.query("INSERT INTO refunds VALUES (2)")
    count = "(SELECT count(*) FROM refunds)"
    [(first_count, _, second_count)] = cluster.query(
        f"SELECT {count}, set_config('{setting}', '{old_lsn}', true), {count}"
    )
    assert (first_count, second_count) == (2, 2)


def test_setting_changes_within_a_query(cluster: Cluster) -> None:
    check_counts(cluster, "waterline.read_lsn")


def test_only_later_statements_take_the_new_value(cluster: Cluster) -> None:
    cluster.query("CREATE TABLE refunds AS SELECT 1 AS id")
    cluster.query("CREATE FUNCTION count_refunds() RETURNS bigint LANGUAGE sql AS 'SELECT count(*) FROM refunds'")
    old_lsn = cluster.get_current_lsn()
    cluster.query("INSERT INTO refunds VALUES (2)")
    query = """SELECT count_refunds(), set_config('waterline.read_lsn', %s, false) IS NOT NULL, count_refunds(),
        (SELECT count(*) FROM refunds)"""
    with cluster.connect_postgres() as connection:
        assert connection.execute(query, [str(old_lsn)]).fetchall() == [(2, True, 1, 2)]
        assert connection.execute(query, [""]).fetchall() == [(1, True, 2, 1)]


def test_other_setting_control(cluster: Cluster) -> None:
    check_counts(cluster, "application_name")
