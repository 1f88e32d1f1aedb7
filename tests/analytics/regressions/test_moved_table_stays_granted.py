"""An analytics user must not read the rows that a table gained after it left the user's grant."""

import json

from analytics.regressions.test_moved_table_is_granted_after_drop import TOKEN, read_with_pin_credentials
from harness import Cluster


def read_salaries(start_cluster, initial_schema: str) -> list[object]:
    """Returns the amounts in the table's current file that the analyst's credentials can read."""
    user = f'{{name = "ana", token = "{TOKEN}", grants = [{{database = "postgres", schema = "public"}}]}}'
    cluster: Cluster = start_cluster([f"analytics.user=[{user}]"], computes=1)
    cluster.query("CREATE SCHEMA private; CREATE TABLE orders (id int)")
    cluster.query(f"CREATE TABLE {initial_schema}.salaries (amount int)")
    cluster.run_command("pin create", "nightly")
    cluster.query(f"ALTER TABLE {initial_schema}.salaries SET SCHEMA private")
    cluster.query("INSERT INTO private.salaries VALUES (4200)")
    cluster.tier()
    files = json.loads(cluster.run_command("files", "--json"))["files"]
    [path] = [file["path"] for file in files if "/system/" not in file["path"]]
    return read_with_pin_credentials(cluster, path)


def test_credentials_do_not_read_table_that_left_grant(start_cluster) -> None:
    assert read_salaries(start_cluster, initial_schema="public") == []


def test_credentials_do_not_read_table_that_left_grant_control(start_cluster) -> None:
    assert read_salaries(start_cluster, initial_schema="private") == []
