"""A tab in a string constant of a PyIceberg filter must match a tab."""

import pytest

from harness import Cluster
from harness.readers import attach_engine


def check_filter(cluster: Cluster, condition: str) -> None:
    cluster.query("CREATE TABLE IF NOT EXISTS products AS SELECT unnest(ARRAY['a\tb', 'a b', 'c']) AS name")
    cluster.tier()
    expected = cluster.query(f"SELECT * FROM products WHERE {condition}")
    with attach_engine(cluster, "pyiceberg") as reader:
        assert sorted(reader.read_rows("products", condition)) == sorted(expected)


@pytest.mark.parametrize("condition", ["name = 'a\tb'", "name NOT IN ('a\tb', 'c')", "name LIKE 'a\t%'"])
def test_tab(shared_cluster: Cluster, condition: str) -> None:
    check_filter(shared_cluster, condition)


def test_space_control(shared_cluster: Cluster) -> None:
    check_filter(shared_cluster, "name = 'a b'")


def test_tab_between_tokens_control(shared_cluster: Cluster) -> None:
    check_filter(shared_cluster, "\tname\tNOT\tIN\t('a b',\t'c')\t")
