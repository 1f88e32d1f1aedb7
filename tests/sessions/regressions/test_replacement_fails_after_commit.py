"""A CALL that has committed does not fail with 40001, which tells the client to repeat it."""

import pytest

from harness.wire import WireClient
from sessions.regressions.test_function_hides_refused_set import build_calls
from sessions.regressions.test_pipeline_runs_after_refused_set_role import refuse_batches, run_until_served
from sessions.regressions.test_refused_set_ends_session import run_until_admitted
from sessions.test_refused_batches import MAX_BACKENDS

SCHEMA = """CREATE TABLE jobs (name text);
    CREATE PROCEDURE run_job(name text) LANGUAGE plpgsql AS $$ BEGIN
        PERFORM set_config('app.job', name, false); INSERT INTO jobs VALUES (name); COMMIT; END $$;
    CREATE PROCEDURE run_named_job(name text) LANGUAGE plpgsql AS $$ BEGIN
        INSERT INTO jobs VALUES (name); COMMIT; PERFORM set_config('app.' || name, 'done', false); END $$"""


@pytest.mark.parametrize(
    ("sql", "refused_values", "retried_values"),
    [
        ("CALL run_job($1)", ["first"], ["second"]),
        ("CALL run_job($1)", ["second"], ["second"]),
        ("CALL run_named_job($1)", ["first", "second"], ["first", "second"]),
    ],
    ids=["other_argument", "same_argument_control", "later_call_pending"],
)
def test_committed_call_succeeds(start_cluster, sql: str, refused_values: list[str], retried_values: list[str]) -> None:
    cluster = start_cluster({"settings.max_backends": MAX_BACKENDS, "settings.max_queue_wait_ms": 1000}, computes=1)
    with WireClient(cluster.get_postgres_url()) as client:
        client.log_in()
        assert run_until_admitted(client, SCHEMA)[-2:] == ["CREATE PROCEDURE", "I"]
        refuse_batches(cluster, client, [build_calls(sql, value) for value in refused_values])
        for value in retried_values:
            assert run_until_served(client, build_calls(sql, value)) == ["CALL", "I"]
        row_count_tag = f"SELECT {len(retried_values)}"
        assert run_until_admitted(client, "TABLE jobs ORDER BY name") == [*retried_values, row_count_tag, "I"]
