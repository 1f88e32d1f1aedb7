"""The query server must apply a cast that CREATE CAST has defined, or refuse the statement."""

import re

import adbc_driver_manager
import pytest

from harness import Cluster

SCHEMA = """
CREATE TYPE priority AS ENUM ('low', 'high');
CREATE TABLE tickets (id int PRIMARY KEY, priority priority, reference text, opened_on date);
INSERT INTO tickets VALUES (1, 'low', '010', '2024-01-02'), (2, 'high', '017', '2024-02-03')"""
# The source type, the target type, the body of the cast's function, and a query.
CASES = {
    "enum_to_text": (
        "priority",
        "text",
        "CASE $1 WHEN 'high' THEN 'P1' ELSE 'P3' END",
        "SELECT count(*) FROM tickets WHERE priority::text = 'P1'",
    ),
    "text_to_integer": ("text", "int", "int4in(('0o' || $1)::cstring)", "SELECT sum(reference::int) FROM tickets"),
    "date_to_text": ("date", "text", "to_char($1, 'DD.MM.YYYY')", "SELECT min(opened_on::text) FROM tickets"),
}


@pytest.fixture(scope="module")
def ticket_cluster(shared_cluster: Cluster) -> Cluster:
    shared_cluster.query(SCHEMA)
    return shared_cluster


@pytest.mark.parametrize("case_name", CASES)
def test_query_with_custom_cast(ticket_cluster: Cluster, case_name: str) -> None:
    source_type, target_type, body, query = CASES[case_name]
    ticket_cluster.query(f"""CREATE FUNCTION convert_value({source_type}) RETURNS {target_type} RETURN {body};
        CREATE CAST ({source_type} AS {target_type}) WITH FUNCTION convert_value""")
    try:
        assert ticket_cluster.query(query, "query-server") == ticket_cluster.query(query)
    except adbc_driver_manager.NotSupportedError:
        pass
    finally:
        ticket_cluster.query("DROP FUNCTION convert_value CASCADE")


@pytest.mark.parametrize("case_name", CASES)
def test_without_custom_cast_control(ticket_cluster: Cluster, case_name: str) -> None:
    query = CASES[case_name][3]
    assert ticket_cluster.query(query, "query-server") == ticket_cluster.query(query)


@pytest.mark.parametrize(
    ("definition", "query"),
    [
        ("CAST (int AS text) WITH FUNCTION format_id(int)", "SELECT min('#' || id) FROM tickets"),
        ("CAST (int AS varchar) WITH FUNCTION format_id_as_varchar(int)", "SELECT min(id::varchar(5)) FROM tickets"),
        (
            "FUNCTION public.concat(anyenum) RETURNS int LANGUAGE sql AS 'SELECT 1'",
            "SELECT concat(priority) FROM tickets",
        ),
    ],
)
def test_other_use_of_a_definition_is_refused(ticket_cluster: Cluster, definition: str, query: str) -> None:
    ticket_cluster.query(f"""CREATE OR REPLACE FUNCTION format_id(int) RETURNS text RETURN to_char($1, 'FM000');
        CREATE OR REPLACE FUNCTION format_id_as_varchar(int) RETURNS varchar RETURN format_id($1);
        CREATE {definition}""")
    try:
        with pytest.raises(adbc_driver_manager.NotSupportedError, match="user-defined"):
            ticket_cluster.query(query, "query-server")
    finally:
        ticket_cluster.query(f"DROP {re.split(' WITH | RETURNS ', definition)[0]}")


def test_unaffected_queries_are_answered(ticket_cluster: Cluster) -> None:
    ticket_cluster.query("""CREATE CAST (varchar AS priority) WITH INOUT AS IMPLICIT;
        CREATE CAST (bigint AS text) WITH INOUT AS IMPLICIT""")
    query = "SELECT sum(id::bigint)::text, min(priority::text), max(id::bigint::text) FROM tickets WHERE id > '0'"
    try:
        assert ticket_cluster.query(query, "query-server") == [("3", "high", "2")]
    finally:
        ticket_cluster.query("DROP CAST (varchar AS priority); DROP CAST (bigint AS text)")
