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


@pytest.mark.parametrize("settings", OUTAGE_SETTINGS.values(), ids=OUTAGE_SETTINGS.keys())
def test_session_ends(start_cluster, settings) -> None:
    cluster: Cluster = start_cluster(settings, computes=1)
    cluster.query("CREATE ROLE tenant_a; CREATE ROLE tenant_b")
    with ExitStack() as stack:
        client, key_data = open_session(stack, cluster)
        with suspend_catalog_lease(cluster):
            client.socket.sendall(ENTER_ROLE + build_query(f"SELECT /* {'x' * 60_000} */")[:30_000])
            cancel_until_answered(client, key_data)
            assert read_session_end(client) == "57014"
