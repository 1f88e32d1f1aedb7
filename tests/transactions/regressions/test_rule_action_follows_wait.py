"""A rule's action must not see what was committed while an earlier query of the same statement waited."""

import pytest

from harness import Cluster
from harness.sessions import get_summary, open_sessions

SCHEMA = """
    CREATE TABLE prices (amount int); INSERT INTO prices VALUES (10);
    CREATE TABLE copies (amount int); INSERT INTO copies VALUES (0);
    CREATE TABLE charges (id int PRIMARY KEY, amount int); INSERT INTO charges VALUES (1), (2);
    CREATE TABLE refunds (charge_id int REFERENCES charges); CREATE VIEW events AS SELECT 1 AS id;
    CREATE FUNCTION run_sql(sql text) RETURNS void LANGUAGE plpgsql AS $$ BEGIN EXECUTE sql; END $$"""
COPY_PRICE = "UPDATE copies SET amount = prices.amount FROM prices"
UPSERT = "INSERT INTO charges VALUES (1) ON CONFLICT (id) DO UPDATE SET amount = 1"
CASES = {
    "insert": (f"INSERT TO charges DO ALSO {COPY_PRICE}", "INSERT INTO charges VALUES (2)"),
    "foreign key": (f"INSERT TO refunds DO ALSO {COPY_PRICE}", "INSERT INTO refunds VALUES (1)"),
    "tagged upsert": (f"INSERT TO events DO INSTEAD ({UPSERT}; {COPY_PRICE})", "INSERT INTO events VALUES (1)"),
    "tagged insert from query": (
        f"INSERT TO events DO INSTEAD (INSERT INTO charges SELECT NEW.id; {COPY_PRICE})",
        "INSERT INTO events VALUES (2)",
    ),
    "untagged upsert": (f"DELETE TO events DO INSTEAD ({UPSERT}; {COPY_PRICE})", "DELETE FROM events"),
}


@pytest.mark.parametrize("setup_sql", ["TABLE prices", "BEGIN"], ids=["autocommit", "block"])
@pytest.mark.parametrize("template", ["{}", "SELECT run_sql('{}')"], ids=["direct", "function"])
@pytest.mark.parametrize("name", CASES)
def test_action_reads_the_old_price(shared_cluster: Cluster, name: str, template: str, setup_sql: str) -> None:
    rule, statement = CASES[name]
    with open_sessions(shared_cluster, 0, 1) as (holder, waiter):
        holder.run_checked(f"{SCHEMA}; CREATE RULE copy_price AS ON {rule}")
        holder.run_checked("BEGIN; SELECT FROM charges WHERE id = 1 FOR UPDATE; DELETE FROM charges WHERE id = 2")
        waiter.run_checked(setup_sql)
        future = waiter.start_blocked(template.format(statement))
        holder.run_checked("UPDATE prices SET amount = 11; COMMIT")
        get_summary(future)
        assert waiter.run("TABLE copies") == "10"
