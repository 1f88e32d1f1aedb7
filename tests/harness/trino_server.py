"""A single-node Trino server on loopback."""

import subprocess
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

import trino

from harness.engines import Row, normalize_rows
from harness.paths import TOOLS_DIRECTORY
from harness.polling import wait_until
from harness.ports import reserve_ports

TRINO_DIRECTORY = TOOLS_DIRECTORY / "trino"
SERVER_DIRECTORY = TRINO_DIRECTORY / "opt/trino-server"


class TrinoServer:
    def __init__(self, port: int) -> None:
        self.port = port

    def query(self, sql: str, schema: str | None = None, catalog: str = "waterline") -> list[Row]:
        options = {"user": "test", "catalog": catalog, "schema": schema, "timezone": "UTC"}
        with trino.dbapi.connect("127.0.0.1", self.port, **options) as connection:  # type: ignore[no-untyped-call]

            def run_query() -> tuple[list[Row]] | None:
                try:
                    return (normalize_rows(connection.cursor().execute(sql).fetchall()),)
                except trino.exceptions.TrinoQueryError as error:
                    # The server accepts queries a few seconds before it has discovered itself as a worker.
                    if error.error_name == "NO_NODES_AVAILABLE":
                        return None
                    raise

            return wait_until(run_query, "a Trino worker")[0]


@contextmanager
def start_trino(directory: Path, catalog_properties: str, control_properties: str = "") -> Iterator[TrinoServer]:
    """Runs Trino with only the Iceberg connector, and the catalogs `waterline` and, optionally, `control`."""
    (directory / "etc/catalog").mkdir(parents=True)
    (directory / "etc/catalog/waterline.properties").write_text(catalog_properties)
    if control_properties:
        (directory / "etc/catalog/control.properties").write_text(control_properties)
    (directory / "plugin").mkdir()
    (directory / "plugin/iceberg").symlink_to(SERVER_DIRECTORY / "plugin/iceberg")
    with reserve_ports() as port, (directory / "server.log").open("w") as log:
        (directory / "etc/config.properties").write_text(
            f"coordinator=true\nhttp-server.http.port={port}\ndiscovery.uri=http://127.0.0.1:{port}\n"
            "node.environment=test\nnode.bind-ip=127.0.0.1\nnode.internal-address=127.0.0.1\n"
        )
        command = [
            *(TRINO_DIRECTORY / "bin/java", "-Xmx2G", "-XX:+UseG1GC", "-XX:ActiveProcessorCount=4"),
            *("-Djdk.attach.allowAttachSelf=true", "-Daws.disableEc2Metadata=true", "-Dconfig=etc/config.properties"),
            *("-cp", SERVER_DIRECTORY / "lib/*", "io.trino.server.TrinoServer"),
        ]
        with subprocess.Popen(
            [str(argument) for argument in command], cwd=directory, stdout=log, stderr=log
        ) as process:
            try:

                def has_started() -> bool:
                    output = (directory / "server.log").read_text()
                    assert process.poll() is None, output[-4000:]
                    return "SERVER STARTED" in output

                wait_until(has_started, "Trino to start", timeout_seconds=300)
                yield TrinoServer(port)
            finally:
                process.kill()
