"""Stock DuckDB in a child process, which exchanges one line of JSON per request.

An exit of that process fails the test.
"""

import json
import os
import subprocess
import sys
import tempfile
from contextlib import suppress
from pathlib import Path
from typing import Any

import duckdb

from harness import Cluster


class DuckDbProcess:
    def __init__(self, cluster: Cluster) -> None:
        self.error_output = tempfile.TemporaryFile("w+")  # noqa: SIM115
        self.process = subprocess.Popen(
            [sys.executable, "-m", __name__, cluster.directory, cluster.config_path],
            env=os.environ | {"PYTHONPATH": str(Path(__file__).parents[1])},
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            stderr=self.error_output,
            text=True,
        )

    def is_alive(self) -> bool:
        return self.process.poll() is None

    def send_request(self, **request: object) -> Any:
        """`metadata_index` attaches that catalog. `sql` returns rows from the last attachment."""
        assert self.process.stdin is not None and self.process.stdout is not None
        with suppress(BrokenPipeError):
            print(json.dumps(request), file=self.process.stdin, flush=True)
        if not (line := self.process.stdout.readline()):
            status = self.process.wait()
            self.error_output.seek(0)
            output = self.error_output.read()
            raise AssertionError(f"DuckDB exited with status {status}: {output}")
        reply = json.loads(line)
        if "error" in reply:
            raise duckdb.Error(reply["error"])
        return reply["rows"]

    def close(self) -> None:
        self.process.kill()
        with suppress(BrokenPipeError), self.error_output, self.process:
            pass


def serve_requests(cluster: Cluster) -> None:
    for request in map(json.loads, sys.stdin):
        reply: dict[str, object] = {"rows": []}
        try:
            if "metadata_index" in request:
                connection = cluster.connect_duckdb(metadata_index=request["metadata_index"])
            else:
                reply = {"rows": connection.execute(request["sql"]).fetchall()}
        except duckdb.Error as error:
            reply = {"error": str(error)}
        print(json.dumps(reply), flush=True)


if __name__ == "__main__":
    serve_requests(Cluster(Path(sys.argv[1]), Path(sys.argv[2])))
