"""A client that retries a canceled INSERT keeps its connection, although the table's trigger runs dynamic SQL."""

from sessions.failed_batches import QueueCase, build_calls, check_queue_errors

TRIGGER_BODIES = {
    "by_argument": "BEGIN EXECUTE 'INSERT INTO ' || TG_ARGV[0] || ' SELECT $1.id' USING NEW;",
    "by_variable": "DECLARE sql text; BEGIN sql := format('INSERT INTO audit VALUES (%L)', NEW.id); EXECUTE sql;",
    "by_row": "BEGIN EXECUTE 'INSERT INTO audit VALUES (' || NEW.id || ')';",
}
MANY_ROWS = [(str(index), "x") for index in range(1100)]
LONG_VALUE, FIRST_ROW, SECOND_ROW = [("1", "x" * 1_100_000)], [("1", "x")], [("2", "x")]
# The table, the failed rows and the retried rows.
RETRIES = {
    "many rows": ("by_argument", MANY_ROWS, MANY_ROWS),
    "long value": ("by_argument", LONG_VALUE, LONG_VALUE),
    "new value": ("by_argument", FIRST_ROW, SECOND_ROW),
    "variable": ("by_variable", MANY_ROWS, MANY_ROWS),
    "row in text": ("by_row", FIRST_ROW, FIRST_ROW),
    "row in text, invalid value": ("by_row", [("abc", "x")], FIRST_ROW),
    "row in text, long value": ("by_row", LONG_VALUE, LONG_VALUE),
    "row in text, new value": ("by_row", FIRST_ROW, SECOND_ROW),
}


def test_retry_succeeds(start_cluster) -> None:
    schema = "CREATE TABLE audit (id int);"
    for table, body in TRIGGER_BODIES.items():
        schema += f"""CREATE TABLE {table} (id int, body text);
            CREATE FUNCTION audit_{table}() RETURNS trigger LANGUAGE plpgsql AS $$ {body} RETURN NEW; END $$;
            CREATE TRIGGER audit AFTER INSERT ON {table} FOR EACH ROW EXECUTE FUNCTION audit_{table}('audit');"""
    cases = {}
    for name, (table, failed_rows, retried_rows) in RETRIES.items():
        sql = f"INSERT INTO {table} VALUES ($1, $2)"
        cases[name] = QueueCase([build_calls(sql, *failed_rows)], [build_calls(sql, *retried_rows)])
    cluster = check_queue_errors(start_cluster, cases, schema)
    assert cluster.query("SELECT count(*) FROM audit") == [(sum(len(rows) for *_, rows in RETRIES.values()),)]
