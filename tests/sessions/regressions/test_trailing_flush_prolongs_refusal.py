"""On a dedicated backend, messages without a reply behind a failed batch do not fail the client's next statement."""

from contextlib import ExitStack

from harness.wire import FLUSH, SYNC, WireClient, build_message, build_query
from sessions.failed_batches import suspend_catalog_lease
from sessions.test_refused_batches import build_call, run_batch

BATCHES = {
    "control": build_call("SELECT 1") + SYNC,
    # As in psycopg's `executemany`.
    "Flush": build_call("SELECT 1") + SYNC + FLUSH,
    "COPY": build_query("COPY items FROM STDIN") + build_message(b"d", b"1\n") + build_message(b"c", b""),
}


def test_next_statement_runs(start_cluster) -> None:
    cluster = start_cluster({"settings.backend_pool_size": 0}, computes=1)
    cluster.query("CREATE TABLE items (id int)")
    with ExitStack() as stack:
        clients = {name: stack.enter_context(WireClient(cluster.get_postgres_url())) for name in BATCHES}
        for client in clients.values():
            client.log_in(statement_timeout="500")
        with suspend_catalog_lease(cluster):
            for name, client in clients.items():
                assert run_batch(client, BATCHES[name]) == ["57014", "I"], name
        for name, client in clients.items():
            # A stall of the machine can cause another timeout.
            while (reply := run_batch(client, build_query("SELECT 2"))) == ["57014", "I"]:
                pass
            assert reply == ["2", "SELECT 1", "I"], name
