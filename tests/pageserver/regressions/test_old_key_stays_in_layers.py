"""The old value of a changed primary key leaves the page servers' disks."""

import secrets
import time

from harness import Cluster, wait_until
from harness.layers import list_layers_with_value

RETENTION_SECONDS = 1


def is_in_layers(cluster: Cluster, value: str) -> bool:
    return bool(list_layers_with_value(cluster, value[4:]))


def erase_account(start_cluster, changes_key: bool) -> None:
    cluster: Cluster = start_cluster({"settings.retention_seconds": RETENTION_SECONDS}, computes=1)
    old_email, new_email = secrets.token_urlsafe(24), secrets.token_urlsafe(24)
    cluster.query("CREATE TABLE accounts (email text PRIMARY KEY, balance int)")
    cluster.query(f"INSERT INTO accounts VALUES ('{old_email}', 1), ('other', 2)")
    if changes_key:
        cluster.query(f"UPDATE accounts SET email = '{new_email}' WHERE balance = 1")
    wait_until(lambda: is_in_layers(cluster, old_email), "a flush", ignored_errors=(FileNotFoundError,))
    cluster.query("DELETE FROM accounts WHERE balance = 1")
    # Far more than three retention periods and their collections, after which the column files have no old key.
    time.sleep(20 * RETENTION_SECONDS)
    assert "moved_rows" not in cluster.run_command("files")

    # It runs the same rewrite of the layers as the purge of every 12 hours.
    cluster.run_command("purge", "accounts")
    time.sleep(2)
    assert [email for email in (old_email, new_email) if is_in_layers(cluster, email)] == []


def test_keys_of_a_deleted_row_leave_the_layers_after_a_key_change(start_cluster) -> None:
    erase_account(start_cluster, changes_key=True)


def test_key_of_a_deleted_row_leaves_the_layers_control(start_cluster) -> None:
    erase_account(start_cluster, changes_key=False)
