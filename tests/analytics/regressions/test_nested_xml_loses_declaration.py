"""A value must return unchanged also if its array or composite type has no equality operator."""

import pytest

from harness import Cluster

DOCUMENT = '<?xml version="1.0" encoding="UTF-8"?>\n\n<invoice total="10"/>'
# The column's type, its value, and the expression that extracts the document.
CONTAINERS = {
    "array": ("xml[]", "ARRAY[%s::xml]", "content[1]"),
    "composite": ("attachment", "ROW('invoice', %s::xml)", "(content).body"),
}


def check_document(cluster: Cluster, column_type: str, value: str, extraction: str) -> None:
    cluster.query("CREATE TYPE attachment AS (name text, body xml)")
    cluster.query(f"CREATE TABLE orders (id int PRIMARY KEY, content {column_type})")
    with cluster.connect_postgres() as connection:
        connection.execute(f"INSERT INTO orders VALUES (1, {value})".encode(), [DOCUMENT])
    assert cluster.query(f"SELECT {extraction}::text FROM orders") == [(DOCUMENT,)]


def check_search(cluster: Cluster, options_type: str) -> None:
    cluster.query(
        f"""CREATE TYPE search AS (terms tsquery, options {options_type});
            CREATE TABLE searches (id int PRIMARY KEY, saved search);
            INSERT INTO searches VALUES (1, ROW('a & (b & c)', '1'))"""
    )
    assert cluster.query("SELECT id FROM searches WHERE (saved).terms = 'a & (b & c)'") == [(1,)]


@pytest.mark.parametrize("container", CONTAINERS)
def test_nested_xml(cluster: Cluster, container: str):
    check_document(cluster, *CONTAINERS[container])


def test_nested_xml_control(cluster: Cluster):
    check_document(cluster, "xml", "%s::xml", "content")


def test_nested_tsquery(cluster: Cluster):
    check_search(cluster, "json")


def test_nested_tsquery_control(cluster: Cluster):
    check_search(cluster, "jsonb")
