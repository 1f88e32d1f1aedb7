"""A damaged pin does not stop tiering, so a transaction beyond the page servers' disk budget must still commit."""

import json

from harness import wait_until
from harness.oracle import run_statement
from operations.regressions.test_damaged_pin_blocks_restore import list_checkpoints, wait_for_collection

SETTINGS = {"settings.retention_seconds": 1, "settings.max_scan_seconds": 1, "pageserver.disk_budget": "24MiB"}
ROW_COUNT = 7000
# About 50 MB.
LARGE_INSERT = f"""
    INSERT INTO imports SELECT id, (SELECT string_agg(sha512((id * 1000 + part)::text::bytea), '')
    FROM generate_series(1, 110) AS part) FROM generate_series(1, {ROW_COUNT}) AS id"""


def check_large_commit(start_cluster, is_pin_damaged: bool) -> None:
    cluster = start_cluster(SETTINGS, log_nodes=1, page_servers=1, computes=1, compactors=0)
    cluster.query("CREATE TABLE imports (id int PRIMARY KEY, payload bytea); INSERT INTO imports VALUES (0, '')")
    pinned_lsn = int(cluster.run_command("pin create", "last_year").split()[1])
    cluster.query("CREATE TABLE events (id serial PRIMARY KEY)")
    cluster.tier()
    wait_for_collection(cluster, pinned_lsn)
    pin_path = list_checkpoints(cluster)[0]
    if is_pin_damaged:
        pin_path.write_bytes(bytes(pin_path.stat().st_size))
    cluster.restart_node(*cluster.get_node_names("metadata"), is_waiting=False)

    def is_damage_reported() -> bool:
        cluster.query("INSERT INTO events DEFAULT VALUES")
        return "garbage collection is incomplete" in json.dumps(cluster.get_status())

    if is_pin_damaged:
        wait_until(is_damage_reported, "the report of the damaged pin", 120)
    # Tiering works.
    cluster.query("INSERT INTO events DEFAULT VALUES")
    cluster.tier()
    with cluster.connect_postgres() as connection:
        outcome = run_statement(connection, LARGE_INSERT)
    assert (outcome.sqlstate or outcome.status) == f"INSERT 0 {ROW_COUNT}", outcome
    assert cluster.query("SELECT count(*) FROM imports") == [(ROW_COUNT + 1,)]


def test_large_commit_with_a_damaged_pin(start_cluster) -> None:
    check_large_commit(start_cluster, is_pin_damaged=True)


def test_large_commit_with_an_intact_pin_control(start_cluster) -> None:
    check_large_commit(start_cluster, is_pin_damaged=False)
