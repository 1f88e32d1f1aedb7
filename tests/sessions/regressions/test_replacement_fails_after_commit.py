"""A CALL that has committed does not fail with 40001, which tells the client to repeat it."""

from sessions.failed_batches import QueueCase, build_calls, check_queue_errors

SCHEMA = """CREATE TABLE jobs (name text);
    CREATE PROCEDURE run_job(name text) LANGUAGE plpgsql AS $$ BEGIN
        PERFORM set_config('app.job', name, false); INSERT INTO jobs VALUES (name); COMMIT; END $$;
    CREATE PROCEDURE run_named_job(name text) LANGUAGE plpgsql AS $$ BEGIN
        INSERT INTO jobs VALUES (name); COMMIT; PERFORM set_config('app.' || name, 'done', false); END $$"""
# The procedure, and the failed and the retried arguments.
CALLS = [("run_job", "a", "b"), ("run_job", "c", "c"), ("run_named_job", "de", "de")]


def test_committed_call_succeeds(start_cluster) -> None:
    cases = {}
    for procedure, failed, retried in CALLS:
        sql = f"CALL {procedure}($1)"
        cases[failed] = QueueCase([build_calls(sql, *zip(failed))], [build_calls(sql, row) for row in zip(retried)])
    cluster = check_queue_errors(start_cluster, cases, SCHEMA)
    assert cluster.query("SELECT string_agg(name, '' ORDER BY name) FROM jobs") == [("bcde",)]
