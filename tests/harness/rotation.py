"""Rotates the credentials and certificates of a running local cluster, in the documented steps."""

import json
import re
import secrets
import socket
import ssl
import time
import urllib.error

from harness.cluster import Cluster, run_process
from harness.polling import wait_until

REVOCATION_SECONDS = 5
# A node reloads its configuration after 0.5 s, and a compute node then replaces its peer password within 0.5 s.
PROPAGATION_SECONDS = 2
CATALOG_PATH = "/v1/config?warehouse=postgres"
TLS_SECTION = '\n[tls]\nca_certificate = "tls/ca.pem"\ncertificate = "tls/node.pem"\nprivate_key = "tls/node.key"\n'
ALPN_PROTOCOLS = ["postgresql", "h2", "http/1.1"]


def issue_certificate(cluster: Cluster) -> bytes:
    """Returns the new node certificate in DER."""
    run_process(cluster.binary, "config", "certificates", "--config", cluster.config_path)
    return ssl.PEM_cert_to_DER_cert((cluster.directory / "tls/node.pem").read_text())


def restart_with_tls(cluster: Cluster) -> None:
    cluster.stop()
    cluster.replace_config(cluster.config_path.read_text() + TLS_SECTION)
    issue_certificate(cluster)
    cluster.start()


def set_credential(cluster: Cluster, key: str, primary: str, secondary: str | None = None) -> None:
    lines = f"{key} = {json.dumps(primary)}\n" + (f"secondary_{key} = {json.dumps(secondary)}\n" if secondary else "")
    pattern = rf"^{key} = .*\n(secondary_{key} = .*\n)?"
    cluster.replace_config(re.sub(pattern, lines, cluster.config_path.read_text(), flags=re.MULTILINE))


def accepts_token(cluster: Cluster, address: str, path: str, token: str) -> bool:
    try:
        cluster.send_request(address, path, token)
    except urllib.error.HTTPError as error:
        if error.code != 401:
            raise
        return False
    return True


def wait_for_acceptance(cluster: Cluster, key: str, value: str, expected: bool) -> None:
    address_key, path = ("admin_address", "/metrics") if key == "cluster_secret" else ("catalog_address", CATALOG_PATH)
    addresses = [node[address_key] for node in cluster.get_config()["node"] if address_key in node]
    wait_until(
        lambda: all(accepts_token(cluster, address, path, value) == expected for address in addresses),
        f"every node to {'accept' if expected else 'refuse'} a value of {key}",
        REVOCATION_SECONDS,
    )


def rotate_credential(cluster: Cluster, key: str) -> None:
    old_value, new_value = cluster.get_config()["credentials"][key], secrets.token_hex()
    set_credential(cluster, key, old_value, new_value)
    wait_for_acceptance(cluster, key, new_value, expected=True)
    set_credential(cluster, key, new_value, old_value)
    time.sleep(PROPAGATION_SECONDS)
    set_credential(cluster, key, new_value)
    wait_for_acceptance(cluster, key, old_value, expected=False)


def fetch_certificate(cluster: Cluster, address: str) -> bytes | None:
    host, port = address.split(":")
    context = ssl.create_default_context(cafile=cluster.get_ca_path())
    context.set_alpn_protocols(ALPN_PROTOCOLS)
    with context.wrap_socket(socket.create_connection((host, int(port))), server_hostname=host) as connection:
        return connection.getpeercert(binary_form=True)


def rotate_certificate(cluster: Cluster) -> None:
    expected = issue_certificate(cluster)
    # The local object store's endpoint is plain HTTP.
    nodes = [node for node in cluster.get_config()["node"] if node["name"] != "object-store"]
    addresses = [node[key] for node in nodes for key in ("address", "admin_address", "catalog_address") if key in node]
    # A compactor serves no requests.
    addresses.remove(cluster.get_node_config("compactor-0")["address"])
    wait_until(
        lambda: all(fetch_certificate(cluster, address) == expected for address in addresses),
        "the new certificate on every listener",
        REVOCATION_SECONDS,
    )
