"""Vended credentials do not read the rows that a table gains after their token was removed."""

import json

from harness import Cluster, wait_until
from harness.bucket import parse_vended_key, read_column
from harness.rotation import CATALOG_PATH, accepts_token

TOKEN = "token-of-the-analyst-ana"
GRANTS = '[{database = "postgres", table = "salaries"}]'
USER_SETTING = f'analytics.user=[{{name = "ana", token = "{TOKEN}", grants = {GRANTS}}}]'


def read_later_amounts(cluster: Cluster, later_table: str) -> list[object]:
    """Returns what the credentials for `salaries` read of a row that `later_table` gains after the removal."""
    cluster.query("CREATE TABLE salaries (amount int); CREATE TABLE bonuses (amount int)")
    cluster.tier()
    address = cluster.get_node_config("metadata-0")["catalog_address"]
    prefix = json.loads(cluster.send_request(address, CATALOG_PATH, TOKEN))["overrides"]["prefix"]
    table = json.loads(cluster.send_request(address, f"/v1/{prefix}/namespaces/public/tables/salaries", TOKEN))
    keys = [parse_vended_key(table["config"])]
    keys.append(keys[0] | {"endpoint": cluster.get_config()["object_store"]["endpoint"]})

    cluster.replace_config(cluster.config_path.read_text().replace(TOKEN, "token-that-nobody-has"))
    wait_until(lambda: not accepts_token(cluster, address, CATALOG_PATH, TOKEN), "the revocation")
    cluster.query(f"INSERT INTO {later_table} VALUES (4200)")
    cluster.tier()
    files = json.loads(cluster.run_command("files", "--json"))["files"]
    [path] = [file["path"] for file in files if "/system/" not in file["path"]]
    return [amount for key in keys for amount in read_column(cluster, key, path, "amount")]


def test_later_row_of_formerly_granted_table(start_cluster):
    assert read_later_amounts(start_cluster([USER_SETTING], computes=1), "salaries") == []


def test_later_row_of_other_table_control(start_cluster):
    assert read_later_amounts(start_cluster([USER_SETTING], computes=1), "bonuses") == []
