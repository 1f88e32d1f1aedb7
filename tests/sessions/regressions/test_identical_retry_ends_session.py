"""An `executemany` that the client repeats after its timeout in an overload or an outage keeps its session."""

import pytest

from harness.wire import FLUSH, SYNC, WireClient, build_bind, build_execute, build_parse
from sessions.failed_batches import QueueCase, build_calls, check_queue_errors, run_until_served, suspend_catalog_lease
from sessions.test_refused_batches import build_call, run_batch

# No INSERT fires the trigger.
SCHEMA = """CREATE TABLE items (name text);
    CREATE FUNCTION record_deletion() RETURNS trigger LANGUAGE plpgsql
        AS $$ BEGIN PERFORM set_config('app.has_deleted', 'on', false); RETURN NULL; END $$;
    CREATE TRIGGER audit AFTER DELETE ON items FOR EACH ROW EXECUTE FUNCTION record_deletion()"""
INSERT = "INSERT INTO items VALUES ($1)"


def test_retry_keeps_session(start_cluster) -> None:
    cases = {
        failed: QueueCase([build_calls(INSERT, *zip(failed))], [build_calls(INSERT, *zip(retried))])
        for failed, retried in [("aba", "aba"), ("cde", "cde"), ("f", "g")]
    }
    cluster = check_queue_errors(start_cluster, cases, SCHEMA)
    assert cluster.query("SELECT string_agg(name, '' ORDER BY name) FROM items") == [("aabcdeg",)]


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
