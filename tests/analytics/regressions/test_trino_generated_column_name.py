"""A Trino filter must find the rows of a column whose name the transcoder also generates for another column."""

import pytest

from harness.trino_server import start_trino


@pytest.fixture(scope="module")
def query_trino(shared_cluster, tmp_path_factory):
    shared_cluster.query(
        """CREATE TABLE imported (_column_0 int, _column_1 int, _column_2 int); INSERT INTO imported VALUES (1, 10, 20);
           CREATE TABLE named (_field_0 int, _field_1 int, _field_2 int); INSERT INTO named VALUES (1, 10, 20)"""
    )
    shared_cluster.query("""CREATE TABLE extended AS SELECT 1 AS id, 10 AS "a b", 20 AS c""")
    shared_cluster.tier()
    shared_cluster.query("ALTER TABLE extended RENAME c TO _column_2")
    shared_cluster.tier()
    properties = shared_cluster.run_command("connect", "trino", "--object-store-key")
    with start_trino(tmp_path_factory.mktemp("trino"), properties) as trino:
        # A position that a later commit has superseded keeps its files, so only the newest one shows a purge.
        yield lambda sql: trino.query(sql, trino.query("SHOW SCHEMAS LIKE 'public_at_%'")[0][0])


def test_filter_on_generated_name(query_trino):
    assert query_trino("SELECT * FROM imported WHERE _column_2 = 20") == [(1, 10, 20)]


def test_filter_on_other_name_control(query_trino):
    assert query_trino("SELECT * FROM named WHERE _field_2 = 20") == [(1, 10, 20)]


def test_column_renamed_to_a_generated_name_is_refused_until_purged(shared_cluster, query_trino):
    with pytest.raises(Exception, match="Failed to load table"):
        query_trino("SELECT * FROM extended WHERE _column_2 = 20")
    shared_cluster.run_command("purge", "extended")
    assert query_trino("SELECT * FROM extended WHERE _column_2 = 20") == [(1, 10, 20)]
