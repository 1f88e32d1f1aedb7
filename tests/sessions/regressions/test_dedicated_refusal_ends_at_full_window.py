"""The rest of a long pipeline does not run behind a canceled statement, however late it arrives."""

from contextlib import ExitStack

import pytest

from harness import Cluster
from harness.wire import build_query
from sessions.failed_batches import (
    OUTAGE_SETTINGS,
    cancel_until_answered,
    open_session,
    read_session_end,
    suspend_catalog_lease,
)

ENTER_ROLE = build_query("SELECT set_config('role', 'tenant_b', false)")
# Parse analysis waits for the lock, so the request always precedes the check of the catalog.
ENTER_ROLE_AFTER_LOCK = build_query("SELECT set_config('role', 'tenant_b', false) FROM tenants")


@pytest.mark.parametrize("settings", OUTAGE_SETTINGS.values(), ids=OUTAGE_SETTINGS.keys())
def test_session_ends(start_cluster, settings) -> None:
    cluster: Cluster = start_cluster(settings, computes=1)
    cluster.query("CREATE ROLE tenant_a; CREATE ROLE tenant_b; CREATE TABLE tenants (name text)")
    with ExitStack() as stack:
        sessions = {batch: open_session(stack, cluster) for batch in (ENTER_ROLE, ENTER_ROLE_AFTER_LOCK)}
        lock_holder = stack.enter_context(cluster.connect_postgres())
        lock_holder.execute("BEGIN; LOCK TABLE tenants")
        with suspend_catalog_lease(cluster):
            for batch, (client, key_data) in sessions.items():
                client.socket.sendall(batch + build_query(f"SELECT /* {'x' * 60_000} */")[:30_000])
                cancel_until_answered(client, key_data)
                assert read_session_end(client) == "57014"
        lock_holder.close()
