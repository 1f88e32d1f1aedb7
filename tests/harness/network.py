"""Network partitions between the nodes of a local cluster, without root privileges.

Each node gets a configuration in which the other nodes are at a loopback address of its own proxy. Clients still
reach every node directly, so they can observe a node that is cut off from the rest.
"""

import json
import shutil
import subprocess
import sys
from collections.abc import Iterable, Iterator
from contextlib import ExitStack, contextmanager
from pathlib import Path

from harness.cluster import Cluster

# The sender and the receiver of packets.
Link = tuple[str, str]


class Network:
    def __init__(self, ports: dict[str, int], proxies: dict[str, subprocess.Popen[str]]) -> None:
        self.ports = ports
        self.proxies = proxies

    def list_links(self, node_name: str, is_inbound: bool = True, is_outbound: bool = True) -> list[Link]:
        other_names = [name for name in self.ports if name != node_name]
        inbound_links = [(name, node_name) for name in other_names if is_inbound]
        return inbound_links + [(node_name, name) for name in other_names if is_outbound]

    def set_blocked_links(self, links: Iterable[Link]) -> None:
        """Blocks exactly `links`, on existing and new connections, whichever side opened them."""
        self.set_impaired_links(links, None)

    def set_impaired_links(self, links: Iterable[Link], delay_seconds: float | None) -> None:
        """Delays each chunk on exactly `links` by `delay_seconds`, or blocks them if that is None."""
        links = list(links)
        for name, proxy in self.proxies.items():
            flows = [(self.ports[receiver], "request", delay_seconds) for sender, receiver in links if sender == name]
            flows += [(self.ports[sender], "reply", delay_seconds) for sender, receiver in links if receiver == name]
            assert proxy.stdin is not None and proxy.stdout is not None
            print(json.dumps(flows), file=proxy.stdin, flush=True)
            if not proxy.stdout.readline():
                raise RuntimeError(f"the proxy of {name} exited with status {proxy.wait()}")

    def isolate_node(self, node_name: str) -> None:
        self.set_blocked_links(self.list_links(node_name))

    def heal(self) -> None:
        self.set_blocked_links([])


@contextmanager
def create_network(cluster: Cluster) -> Iterator[Network]:
    """Restarts `cluster` behind proxies, and stops it on exit."""
    cluster.stop()
    ports = {node["name"]: int(node["address"].rsplit(":", 1)[1]) for node in cluster.get_config()["node"]}
    override_directory = cluster.directory / "overrides"
    override_directory.mkdir(mode=0o700)
    with ExitStack() as stack:
        stack.callback(shutil.rmtree, override_directory)
        proxies = {}
        hosts = {name: f"127.1.0.{index + 1}" for index, name in enumerate(ports)}
        for name, own_port in ports.items():
            host, other_ports = hosts[name], [port for port in ports.values() if port != own_port]
            text = cluster.config_path.read_text().replace('data_directory = "', 'data_directory = "../')
            for port in other_ports:
                text = text.replace(f'127.0.0.1:{port}"', f'{host}:{port}"')
            if name in cluster.get_node_names("compute"):
                # The other compute nodes use the address that this one registers, and not their configuration.
                address = f'"127.0.0.1:{own_port}"'
                text = text.replace(address, f'"{host}:{own_port}"\nlisten_address = {address}')
            (override_directory / f"{name}.toml").write_text(text)
            arguments = map(str, (host, own_port, json.dumps(hosts), *other_ports))
            command = [sys.executable, "-I", str(Path(__file__).with_name("proxy.py")), *arguments]
            proxy = subprocess.Popen(
                command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True, start_new_session=True
            )
            proxies[name] = stack.enter_context(proxy)
            stack.callback(proxy.kill)
        network = Network(ports, proxies)
        network.heal()
        stack.callback(cluster.stop)
        cluster.start()
        yield network
