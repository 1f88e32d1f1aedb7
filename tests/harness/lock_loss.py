"""Page server failovers in which the first compute node loses its locks."""

from collections.abc import Iterator
from contextlib import contextmanager
from dataclasses import dataclass

from harness.cluster import Cluster
from harness.network import Network
from harness.polling import wait_until


@dataclass(frozen=True)
class LockLoss:
    cluster: Cluster
    # `None` if the cluster has `lock_recovery` off.
    network: Network | None

    @contextmanager
    def prevent_recovery(self, *owner_names: str) -> Iterator[None]:
        """The block must restart the page servers `owner_names`, by default all, and then take a lock of compute-0."""
        if self.network:
            names = owner_names or self.cluster.get_node_names("pageserver")
            self.network.set_blocked_links(("compute-0", name) for name in names)
        yield
        if self.network:
            self.network.heal()

    def restart_page_servers(self) -> None:
        """Kills and restarts each in turn, and waits until the status reports no problem but a blocked link."""
        expected_prefixes = (
            ("compute-0: the compute node accepts no sessions: it cannot reach",) if self.network else ()
        )
        for node_name in self.cluster.get_node_names("pageserver"):
            self.cluster.kill_node(node_name)
            self.cluster.restart_node(node_name)
            wait_until(
                lambda: all(problem.startswith(expected_prefixes) for problem in self.cluster.get_status()["problems"]),
                f"a healthy cluster after the restart of {node_name}",
                60,
            )
