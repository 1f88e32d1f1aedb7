"""An `executemany` that the client repeats unchanged after an overload or an outage keeps its session."""

import pytest

from harness.wire import FLUSH, SYNC, WireClient, build_bind, build_execute, build_parse
from sessions.regressions.test_function_hides_refused_set import build_calls
from sessions.regressions.test_pipeline_runs_after_refused_set_role import (
    refuse_batches,
    run_until_served,
    suspend_catalog_lease,
)
from sessions.regressions.test_refused_set_ends_session import run_until_admitted
from sessions.test_refused_batches import MAX_BACKENDS, build_call, run_batch

# No INSERT fires the trigger.
SCHEMA = """CREATE TABLE items (name text);
    CREATE FUNCTION record_deletion() RETURNS trigger LANGUAGE plpgsql
        AS $$ BEGIN PERFORM set_config('app.has_deleted', 'on', false); RETURN NULL; END $$;
    CREATE TRIGGER audit AFTER DELETE ON items FOR EACH ROW EXECUTE FUNCTION record_deletion()"""
INSERT = "INSERT INTO items VALUES ($1)"


@pytest.mark.parametrize(
    ("refused_values", "retried_values"),
    [(["a", "b", "a"], ["a", "b", "a"]), (["a", "b", "c"], ["a", "b", "c"]), (["a"], ["b"])],
    ids=["duplicate_row", "distinct_rows_control", "other_value"],
)
def test_retry_keeps_session(start_cluster, refused_values: list[str], retried_values: list[str]) -> None:
    cluster = start_cluster({"settings.max_backends": MAX_BACKENDS, "settings.max_queue_wait_ms": 1000}, computes=1)
    with WireClient(cluster.get_postgres_url()) as client:
        client.log_in()
        assert run_until_admitted(client, SCHEMA)[-2:] == ["CREATE TRIGGER", "I"]
        refuse_batches(cluster, client, [build_calls(INSERT, *refused_values)])
        reply = run_until_served(client, build_calls(INSERT, *retried_values))
        assert reply == ["INSERT 0 1"] * len(retried_values) + ["I"]
        assert run_until_admitted(client, "SELECT 2") == ["2", "SELECT 1", "I"]


@pytest.mark.parametrize("pool_size", [8, 0], ids=["pooled", "dedicated_control"])
def test_streamed_batch_keeps_session(start_cluster, pool_size: int) -> None:
    cluster = start_cluster({"settings.backend_pool_size": pool_size}, computes=1)
    cluster.query(SCHEMA)
    batch = b"".join(build_bind("insert", value) + build_execute() for value in "ab") + SYNC
    with WireClient(cluster.get_postgres_url()) as client:
        client.log_in()
        client.exchange_messages(
            build_parse("insert", INSERT) + build_call("SET statement_timeout = 500") + FLUSH, b"C"
        )
        with suspend_catalog_lease(cluster):
            assert run_batch(client, batch) == ["57014", "I"]
        assert run_until_served(client, batch) == ["INSERT 0 1", "INSERT 0 1", "I"]
