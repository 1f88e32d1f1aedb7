"""`waterline verify` reports no damage if a replaced file is collected while it runs."""

import json
from concurrent.futures import ThreadPoolExecutor

from harness import wait_until


def test_verify_passes_if_its_manifest_expires(start_cluster):
    settings = {"settings.retention_seconds": 1, "settings.max_scan_seconds": 1, "settings.fold_interval_ms": 200}
    cluster = start_cluster(settings, log_nodes=1, page_servers=1, computes=1, compactors=0)
    with cluster.connect_postgres() as connection:
        # The file of a bulk load is never in a pack, so its object is under the table's prefix.
        connection.execute("SET waterline.bulk_load_threshold = 0")
        connection.execute("CREATE TABLE orders AS SELECT generate_series(1, 1000) AS id")
    cluster.tier()
    [(storage_id,)] = cluster.query("SELECT relfilenode::bigint FROM pg_class WHERE relname = 'orders'")
    prefix = f"tables/{storage_id}/"
    cluster.set_object_store_faults(
        {"rules": [{"action": "hang", "methods": ["HEAD"], "key_contains": prefix, "count": 1000}]}
    )

    def has_pending_request() -> bool:
        return bool(json.loads(cluster.send_object_store_request("/_faults"))["rules"][0]["count"] < 1000)

    def is_file_collected() -> bool:
        cluster.query("INSERT INTO orders VALUES (1)")
        return not cluster.list_objects(f"{prefix}*/*")

    with ThreadPoolExecutor(1) as executor:
        verification = executor.submit(cluster.run_command, "verify", "--quick")
        try:
            wait_until(has_pending_request, "a request of verify")
            cluster.query("TRUNCATE orders")
            wait_until(is_file_collected, "the collection of the truncated file", 120)
        finally:
            cluster.set_object_store_faults({})
    assert "is consistent" in verification.result()
