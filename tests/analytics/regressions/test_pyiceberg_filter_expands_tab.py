"""PyIceberg's parser expands a tab in a string constant to spaces, through the catalog as on plain Parquet."""

from pyiceberg.expressions import EqualTo

from harness import Cluster
from harness.parquet_control import attach_pyiceberg_with_control
from harness.readers import attach_engine


def test_tab_in_constant_equals_control(shared_cluster: Cluster) -> None:
    shared_cluster.query("CREATE TABLE products AS SELECT unnest(ARRAY['a\tb', 'a b', 'c']) AS name")
    shared_cluster.tier()
    with attach_pyiceberg_with_control(shared_cluster, "products") as compare_filter:
        assert compare_filter("name = 'a\tb'") == compare_filter("name LIKE 'a\t%'") == []
        assert ("a\tb",) in compare_filter("name NOT IN ('a\tb', 'c')")
        assert compare_filter("\tname\tNOT\tIN\t('a b',\t'c')\t") == [("a\tb",)]
    with attach_engine(shared_cluster, "pyiceberg") as reader:
        assert reader.read_rows("products", EqualTo("name", "a\tb")) == [("a\tb",)]
