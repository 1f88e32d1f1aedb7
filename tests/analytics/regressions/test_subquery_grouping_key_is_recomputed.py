"""With grouping sets, the query server computes a selected key with a subquery again, from the grouped rows."""

from collections import Counter

import pytest

from harness import Cluster

SETUP = """
CREATE TABLE regions (id int PRIMARY KEY, country text);
INSERT INTO regions VALUES (0, 'DE'), (1, 'DE'), (2, 'FR'), (3, 'FR');
CREATE TABLE orders (id bigint PRIMARY KEY, region int, amount int);
INSERT INTO orders SELECT n, n % 4, 1 + n % 4 FROM generate_series(1, 200000) n;
ANALYZE orders, regions
"""
REPORT = "SELECT {key}, region, sum(amount) FROM orders GROUP BY ROLLUP (1, 2)"
# Each key with its values for the regions in Germany and in France.
KEYS = {
    "scalar": ("(SELECT country FROM regions WHERE regions.id = orders.region)", "DE", "FR"),
    "in": ("region IN (SELECT id FROM regions WHERE country = 'DE')", True, False),
    "exists": ("EXISTS (SELECT FROM regions WHERE regions.id = orders.region AND country = 'DE')", True, False),
}


@pytest.fixture(scope="module")
def cluster(shared_cluster: Cluster) -> Cluster:
    shared_cluster.query(SETUP)
    return shared_cluster


def check_report(cluster: Cluster, name: str, settings: str) -> None:
    key, germany, france = KEYS[name]
    expected_rows = [
        *[(germany, 0, 50_000), (germany, 1, 100_000), (germany, None, 150_000)],
        *[(france, 2, 150_000), (france, 3, 200_000), (france, None, 350_000)],
        (None, None, 500_000),
    ]
    with cluster.connect_postgres() as connection:
        connection.execute(settings)
        assert Counter(connection.execute(REPORT.format(key=key)).fetchall()) == Counter(expected_rows)


@pytest.mark.parametrize("name", KEYS)
def test_subtotals_have_their_keys(cluster: Cluster, name: str) -> None:
    check_report(cluster, name, "")


@pytest.mark.parametrize("name", KEYS)
def test_subtotals_without_offload_control(cluster: Cluster, name: str) -> None:
    check_report(cluster, name, "SET waterline.enable_offload = off")


def test_repeated_subquery_on_the_query_server(cluster: Cluster) -> None:
    """The query server may refuse the statement."""
    key = KEYS["scalar"][0]
    sql = f"SELECT {key}, region, sum(amount) FROM orders GROUP BY ROLLUP ({key}, region)"
    try:
        rows = cluster.query(sql, "query-server")
    except Exception as error:
        assert "not supported by the query server" in str(error)
    else:
        assert Counter(rows) == Counter(cluster.query(f"SELECT * FROM ({sql}) AS report WHERE random() >= 0"))


def test_subquery_key_by_position_on_the_query_server(cluster: Cluster) -> None:
    sql = REPORT.format(key=KEYS["scalar"][0])
    assert Counter(cluster.query(sql, "query-server")) == Counter(cluster.query(sql))


@pytest.mark.parametrize(
    ("keys", "reason"),
    [
        (f"{KEYS['in'][0]}, region", "a subquery in a grouping set"),
        ("1 + 1, region", "a constant in a grouping set"),
        ("id + region, id + region + 1", "computed from another"),
    ],
)
def test_compute_node_does_not_rely_on_a_refusal(cluster: Cluster, keys: str, reason: str) -> None:
    """A query server of the previous release accepts some of these statements."""
    assert reason in str(cluster.query(f"EXPLAIN SELECT count(*) FROM orders GROUP BY ROLLUP ({keys})"))
