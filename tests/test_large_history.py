"""The parallel loader, and the variants of the workload that it loads."""

import pytest

from harness import workload
from harness.large_history import KEY_TYPES, LargeHistory, create_schema_if_absent, load_chunks, load_large_history
from harness.workload import LoadOptions, PgbenchRun


@pytest.mark.parametrize("key_type", KEY_TYPES)
def test_resumed_load_gives_a_consistent_history(cluster, key_type):
    history = LargeHistory(6000, 3001, key_type, chunk_row_count=1000)
    create_schema_if_absent(cluster, history)
    every_other_chunk = list(enumerate(history.iter_chunk_calls()))[::2]
    load_chunks(cluster, 0, iter(2 * every_other_chunk))
    load_large_history(cluster, history, session_count=3)
    assert cluster.query("SELECT count(*), sum(order_count) FROM customers") == [(3001, 6000)]
    with pytest.raises(ValueError, match="another size"):
        load_large_history(cluster, LargeHistory(7000, 3001, key_type), session_count=1)

    cluster.tier(evict=True)
    old_counts = workload.count_rows(cluster)
    options = LoadOptions(history.order_count, 2, client_count=4, customer_count=history.customer_count)
    with PgbenchRun.start(cluster, options) as run:
        workload.check_acknowledged_rows(cluster, old_counts, "standard", run.wait_for_transactions())
    workload.check_final_state(cluster)
    is_beyond_default = "status = 'placed' AND customer_id > get_customer_id(1000)"
    assert cluster.query(f"SELECT count(*) > 0 FROM orders WHERE {is_beyond_default}") == [(True,)]
