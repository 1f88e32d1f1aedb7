"""A CALL that has committed does not fail with 40001 in a later block with an exception handler."""

from sessions.failed_batches import QueueCase, build_calls, check_queue_errors

HANDLERS = {"with_handler": "EXCEPTION WHEN undefined_table THEN NULL;", "without_handler": ""}


def test_committed_call_succeeds(start_cluster) -> None:
    schema, cases = "CREATE TABLE jobs (name text);", {}
    for procedure, handler in HANDLERS.items():
        schema += f"""CREATE PROCEDURE {procedure}(name text) LANGUAGE plpgsql AS $$ BEGIN
            INSERT INTO jobs VALUES (name); COMMIT;
            BEGIN EXECUTE 'SELECT count(*) FROM jobs AS ' || name; {handler} END; END $$;"""
        sql, rows = f"CALL {procedure}($1)", [("a",), ("b",)]
        cases[procedure] = QueueCase([build_calls(sql, *rows)], [build_calls(sql, row) for row in rows])
    cluster = check_queue_errors(start_cluster, cases, schema)
    assert cluster.query("SELECT string_agg(name, '' ORDER BY name) FROM jobs") == [("aabb",)]
