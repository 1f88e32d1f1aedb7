"""A CALL that has committed does not fail with 40001 in a later block with an exception handler."""

from harness.wire import WireClient
from sessions.regressions.test_function_hides_refused_set import build_calls
from sessions.regressions.test_pipeline_runs_after_refused_set_role import refuse_batches, run_until_served
from sessions.regressions.test_refused_set_ends_session import run_until_admitted
from sessions.test_refused_batches import MAX_BACKENDS

SCHEMA = """CREATE TABLE jobs (name text);
    CREATE PROCEDURE run_job(name text) LANGUAGE plpgsql AS $$ BEGIN
        INSERT INTO jobs VALUES (name); COMMIT;
        BEGIN EXECUTE 'SELECT count(*) FROM jobs AS ' || name; {handler} END; END $$"""
CALL, JOB_NAMES = "CALL run_job($1)", ["first_job", "second_job"]


def check_retried_calls(start_cluster, handler: str) -> None:
    cluster = start_cluster({"settings.max_backends": MAX_BACKENDS, "settings.max_queue_wait_ms": 1000}, computes=1)
    with WireClient(cluster.get_postgres_url()) as client, WireClient(cluster.get_postgres_url()) as observer:
        client.log_in()
        assert run_until_admitted(client, SCHEMA.format(handler=handler))[-2:] == ["CREATE PROCEDURE", "I"]
        batches = [build_calls(CALL, name) for name in JOB_NAMES]
        refuse_batches(cluster, client, batches)
        reply = run_until_served(client, batches[0])
        observer.log_in()
        assert run_until_admitted(observer, "TABLE jobs") == [JOB_NAMES[0], "SELECT 1", "I"]
        assert reply == ["CALL", "I"], f"the committed CALL returned {reply}"
        assert run_until_served(client, batches[1]) == ["CALL", "I"]


def test_committed_call_succeeds(start_cluster) -> None:
    check_retried_calls(start_cluster, "EXCEPTION WHEN undefined_table THEN NULL;")


def test_committed_call_succeeds_control(start_cluster) -> None:
    check_retried_calls(start_cluster, "")
