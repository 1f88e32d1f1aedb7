"""A short range read of a resident table, whose rows are all on the page servers, needs no object store."""

import pytest

from harness import Cluster


def read_during_outage(cluster: Cluster, row_count: int, sql: str, parameters: tuple) -> int:
    with cluster.connect_postgres() as connection:
        connection.execute("CREATE TABLE customers (id int PRIMARY KEY, name text)")
        connection.execute(f"INSERT INTO customers SELECT id, md5(id::text) FROM generate_series(1, {row_count}) id")
        connection.execute("ANALYZE customers")
        cluster.run_command("tier", "--compact")
        connection.execute("SELECT pg_sleep(2)")
        cluster.set_object_store_faults({"rules": [{"action": "fail"}]})
        assert connection.execute("SELECT count(name) FROM customers WHERE id BETWEEN 1 AND 500").fetchall() == [(500,)]
        return connection.execute(sql, parameters).fetchall()[0][0]


QUERIES = [
    ("SELECT count(name) FROM customers WHERE id BETWEEN %s AND %s", (50_001, 62_000), 12_000),
    ("SELECT count(name) FROM customers WHERE id > (SELECT max(id) - %s FROM customers)", (10,), 10),
]


@pytest.mark.parametrize(("sql", "parameters", "expected_count"), QUERIES)
@pytest.mark.xfail(reason="known issue", strict=True)
def test_short_range_of_a_large_resident_table(start_cluster, sql, parameters, expected_count) -> None:
    cluster = start_cluster({"settings.resident_tables": ["customers"]}, computes=1)
    assert read_during_outage(cluster, 110_000, sql, parameters) == expected_count


@pytest.mark.parametrize(("sql", "parameters", "expected_count"), QUERIES)
def test_short_range_of_a_smaller_resident_table_control(start_cluster, sql, parameters, expected_count) -> None:
    cluster = start_cluster({"settings.resident_tables": ["customers"]}, computes=1)
    assert read_during_outage(cluster, 90_000, sql, parameters) == expected_count
