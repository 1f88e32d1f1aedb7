"""A local cluster in which zone N has compute-N, log-N, pageserver-N, transcoder-N and metadata-N."""

import contextlib
import csv
import json
import urllib.request

import psycopg

from harness import Cluster, wait_until

ZONE_COUNT = 3
ZONE_ROLES = ("compute", "log", "pageserver", "transcoder", "metadata")
RECOVERY_TIMEOUT_SECONDS = 90


class ZonedCluster(Cluster):
    def list_postgres_urls(self) -> list[str]:
        urls = [self.get_postgres_url(index) for index in range(ZONE_COUNT)]
        return [psycopg.conninfo.make_conninfo(url, sslmode="disable", gssencmode="disable") for url in urls]

    def fetch_metric(self, node: str, metric: str) -> float | None:
        """Returns None if `node` does not reply within 0.5 s."""
        url = f"http://{self.get_node_config(node)['admin_address']}/metrics"
        opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        with contextlib.suppress(OSError), opener.open(url, timeout=0.5) as response:
            for line in response.read().decode().splitlines():
                if line.startswith((f"{metric} ", f"{metric}{{")):
                    return float(line.split()[-1])
        return None

    def find_leader(self, role: str) -> str:
        def find_active_node() -> str | None:
            return next(
                (name for name in self.get_node_names(role) if self.fetch_metric(name, "waterline_node_leader")), None
            )

        return wait_until(find_active_node, f"a leader of the role {role}", 20)

    def get_pid(self, node: str) -> int:
        return int(json.loads((self.directory / "run" / f"{node}.pid").read_text())["pid"])

    def start_nodes(self, *nodes: str) -> None:
        self.run_command("local restart", "--no-wait", *nodes)

    def wait_until_healthy(self) -> None:
        self.run_command("status", "--wait", RECOVERY_TIMEOUT_SECONDS)

    def query_analytics(self, query: str, *arguments: object) -> list[int]:
        output = self.run_command("query", "--format", "csv", *arguments, query)
        return [int(float(value)) for value in list(csv.reader(output.splitlines()))[1]]


def list_zone_nodes(zone_index: int) -> tuple[str, ...]:
    return tuple(f"{role}-{zone_index}" for role in ZONE_ROLES)


def list_role_nodes(role: str) -> tuple[str, ...]:
    return tuple(f"{role}-{zone_index}" for zone_index in range(ZONE_COUNT))
