"""Page server failovers in which the first compute node loses its locks."""

from collections.abc import Iterator
from contextlib import contextmanager
from dataclasses import dataclass

from harness.cluster import Cluster
from harness.network import Network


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
