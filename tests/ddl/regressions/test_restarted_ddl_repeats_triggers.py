"""DDL that yields to another node's must not repeat the effects of its triggers that a rollback keeps."""

import pytest

from harness import Cluster
from harness.sessions import get_summary, open_sessions

SCHEMA = """
    CREATE TABLE orders (id int); CREATE SEQUENCE truncations;
    CREATE FUNCTION count_truncation() RETURNS trigger LANGUAGE plpgsql
        AS $$ BEGIN PERFORM nextval('truncations'); RETURN NULL; END $$;
    CREATE TRIGGER counter BEFORE TRUNCATE ON orders EXECUTE FUNCTION count_truncation()"""


def count_trigger_calls(cluster: Cluster, holder_sql: str) -> str:
    with open_sessions(cluster, 0, 1) as (holder, waiter):
        holder.run_checked(SCHEMA)
        holder.run_checked("BEGIN; TABLE orders")
        future = waiter.start_blocked("TRUNCATE orders")
        holder.run_checked(f"{holder_sql}; COMMIT")
        get_summary(future)
        return waiter.run("SELECT currval('truncations')")


def test_holder_runs_ddl(shared_cluster: Cluster) -> None:
    assert count_trigger_calls(shared_cluster, "ALTER TABLE orders ADD code int") == "1"


def test_holder_inserts_control(shared_cluster: Cluster) -> None:
    assert count_trigger_calls(shared_cluster, "INSERT INTO orders VALUES (1)") == "1"


EVENT_TRIGGERS = """
    CREATE TABLE orders (id int PRIMARY KEY, total int) PARTITION BY RANGE (id);
    CREATE TABLE old_orders PARTITION OF orders DEFAULT; CREATE INDEX ON orders (total);
    CREATE TABLE payments (order_id int REFERENCES orders);
    CREATE FUNCTION report_event() RETURNS event_trigger LANGUAGE plpgsql SECURITY DEFINER AS $$ BEGIN
        IF tg_event = 'sql_drop' THEN
            RAISE NOTICE '%', ARRAY(SELECT object_name FROM pg_event_trigger_dropped_objects() ORDER BY 1);
        ELSIF tg_event = 'ddl_command_end' THEN
            RAISE NOTICE '%', ARRAY(SELECT command_tag FROM pg_event_trigger_ddl_commands());
        END IF;
        RAISE NOTICE '% %', tg_event, nextval('event_count');
    END $$;
    CREATE EVENT TRIGGER on_start ON ddl_command_start EXECUTE FUNCTION report_event();
    CREATE EVENT TRIGGER on_rewrite ON table_rewrite EXECUTE FUNCTION report_event();
    CREATE EVENT TRIGGER on_drop ON sql_drop EXECUTE FUNCTION report_event();
    CREATE EVENT TRIGGER on_end ON ddl_command_end EXECUTE FUNCTION report_event()"""


def collect_notices(cluster: Cluster, sql: str, is_contended: bool) -> list[str | None]:
    notices: list[str | None] = []
    with open_sessions(cluster, 0, 1) as (holder, waiter):
        waiter.run_checked("CREATE TEMPORARY SEQUENCE event_count")
        holder.run_checked(f"SET event_triggers = off; {EVENT_TRIGGERS}")
        waiter.connection.add_notice_handler(lambda notice: notices.append(notice.message_primary))
        if is_contended:
            holder.run_checked("BEGIN; LOCK old_orders IN ROW EXCLUSIVE MODE")
            future = waiter.start_blocked(sql)
            holder.run_checked("LOCK old_orders; COMMIT")
        else:
            future = waiter.start(sql)
        summary = get_summary(future)
        holder.run_checked("DROP FUNCTION report_event CASCADE")
    return [*notices, summary]


@pytest.mark.parametrize(
    "sql",
    [
        "ALTER TABLE orders ALTER total TYPE bigint",
        "ALTER TABLE orders RENAME total TO amount",
        "CREATE INDEX ON old_orders (total)",
        "CREATE POLICY everyone ON old_orders USING (true)",
        "DROP TABLE IF EXISTS missing, missing, orders CASCADE",
        "REINDEX TABLE old_orders",
        "REINDEX TABLE orders",
        "TRUNCATE orders CASCADE",
    ],
)
def test_event_triggers_and_notices(shared_cluster: Cluster, sql: str) -> None:
    expected_notices = collect_notices(shared_cluster, sql, is_contended=False)
    assert len(expected_notices) > 1
    assert collect_notices(shared_cluster, sql, is_contended=True) == expected_notices


def test_statement_in_trigger_restarts_alone(shared_cluster: Cluster) -> None:
    with open_sessions(shared_cluster, 0, 1) as (holder, waiter):
        holder.run_checked(SCHEMA.replace("RETURN NULL", "TRUNCATE totals; RETURN NULL") + "; CREATE TABLE totals ()")
        holder.run_checked("BEGIN; TABLE totals")
        future = waiter.start_blocked("TRUNCATE orders")
        holder.run_checked("ALTER TABLE totals ADD code int; COMMIT")
        assert (get_summary(future), waiter.run("SELECT currval('truncations')")) == ("TRUNCATE TABLE", "1")
