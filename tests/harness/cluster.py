"""A local cluster, controlled through the `waterline` command."""

import json
import os
import shutil
import ssl
import subprocess
import tomllib
import urllib.request
from collections import Counter
from collections.abc import Iterator, Mapping, Sequence
from contextlib import contextmanager, suppress
from pathlib import Path
from typing import Any, Self

import duckdb
import psutil
import psycopg

from harness import engines
from harness.engines import Engine, Row
from harness.live_files import read_live_files
from harness.paths import POSTGRES_BIN_DIRECTORY, TEMPLATE_CACHE_VARIABLE, WATERLINE_BINARY
from harness.polling import wait_until
from harness.ports import reserve_ports

COMMAND_TIMEOUT_SECONDS = 3600
ASSIGNMENT_TIMEOUT_SECONDS = 3
SHARD_COUNT = 256
# A machine that loses power does not close its connections.
KEEPALIVES = {"keepalives_idle": 5, "keepalives_interval": 2, "keepalives_count": 10, "tcp_user_timeout": 25_000}
Settings = Mapping[str, object] | Sequence[str] | None


class CommandError(Exception):
    """A command exited with a nonzero status. The message has its standard error."""


def run_process(*arguments: object, environment: Mapping[str, str] | None = None) -> str:
    """Returns the standard output of a command."""
    command = [str(argument) for argument in arguments]
    result = subprocess.run(command, capture_output=True, text=True, timeout=COMMAND_TIMEOUT_SECONDS, env=environment)
    if result.returncode != 0:
        raise CommandError(f"{' '.join(command)} exited with status {result.returncode}:\n{result.stderr}")
    return result.stdout


def format_settings(settings: Settings) -> list[str]:
    if isinstance(settings, Mapping):
        return [f"{key}={json.dumps(value)}" for key, value in settings.items()]
    return list(settings or ())


class Cluster:
    binary = WATERLINE_BINARY

    def __init__(self, directory: Path, config_path: Path | None = None) -> None:
        """Refers to the local cluster in `directory`, or to the deployed cluster that `config_path` describes."""
        self.directory = directory
        self.is_local = config_path is None
        self.config_path = config_path or directory / "cluster.toml"
        self.flight_timeout_seconds = COMMAND_TIMEOUT_SECONDS

    @classmethod
    @contextmanager
    def create(cls, directory: Path, settings: Settings = (), **options: int) -> Iterator[Self]:
        """Starts a cluster on free ports and stops it on exit. The parameters are those of `start`."""
        cluster = cls(directory)
        # Under root, PostgreSQL runs as another user.
        directory.mkdir(exist_ok=True)
        directory.chmod(0o711)
        with reserve_ports() as base_port:
            try:
                cluster.start(settings, base_port=base_port, **options)
                # Some configurations never get there.
                with suppress(TimeoutError):
                    wait_until(cluster.are_duties_assigned, "duties", ASSIGNMENT_TIMEOUT_SECONDS, (CommandError,))
                yield cluster
            finally:
                if cluster.config_path.exists():
                    cluster.stop()

    # Processes

    def start(self, settings: Settings = (), **options: int) -> None:
        """Runs `waterline local start`.

        `options` are its flags, such as `log_nodes=5`. `settings` are its `--set` values, such as
        `{"settings.fold_interval_ms": 200, "pageserver.disk_budget": "64MiB", "log-0.zone": "a"}`.
        """
        flags = [f"--{name.replace('_', '-')}={value}" for name, value in options.items()]
        self.run_local("start", *flags, *(f"--set={assignment}" for assignment in format_settings(settings)))

    def run_local(self, action: str, *arguments: object) -> str:
        environment = dict(os.environ)
        # Only a new cluster uses the cache, so that a restart takes the default path.
        if TEMPLATE_CACHE_VARIABLE in environment and not self.config_path.exists():
            environment.setdefault("WATERLINE_TEMPLATE_CACHE", environment[TEMPLATE_CACHE_VARIABLE])
        return run_process(self.binary, "local", action, "--dir", self.directory, *arguments, environment=environment)

    def run_command(self, command: str, *arguments: object) -> str:
        """Runs `waterline COMMAND` against this cluster and returns its standard output."""
        target = ("--dir", self.directory) if self.is_local else ("--config", self.config_path)
        return run_process(self.binary, *command.split(), *target, *arguments)

    def stop(self) -> None:
        self.run_local("stop")

    def kill_node(self, *node_names: str) -> None:
        self.run_local("kill", *node_names)

    def pause_node(self, *node_names: str) -> None:
        self.run_local("pause", *node_names)

    def resume_node(self, *node_names: str) -> None:
        self.run_local("resume", *node_names)

    def restart_node(self, *node_names: str, is_waiting: bool = True) -> None:
        self.run_local("restart", *node_names, *([] if is_waiting else ["--no-wait"]))

    def add_node(self, node_name: str, role: str, port: int, settings: str = "") -> None:
        """Adds a node to the configuration and starts it. It also takes `port + 1`. `settings` has lines of TOML."""
        addresses = f'address = "127.0.0.1:{port}"\nadmin_address = "127.0.0.1:{port + 1}"'
        entry = f'\n[[node]]\nname = "{node_name}"\nrole = "{role}"\ndata_directory = "{node_name}"\n{addresses}\n'
        self.replace_config(self.config_path.read_text() + f"{entry}{settings}\n")
        self.restart_node(node_name, is_waiting=False)

    def remove_node(self, node_name: str) -> psutil.Process:
        """Removes a node from the configuration, and returns its process, which the caller must end."""
        pid = self.get_node_status(node_name)["pid"]
        sections = self.config_path.read_text().split("[[node]]")
        self.replace_config("[[node]]".join(text for text in sections if f'name = "{node_name}"' not in text))
        return psutil.Process(pid)

    def replace_config(self, text: str) -> None:
        temporary_path = self.config_path.with_suffix(".new")
        temporary_path.write_text(text)
        temporary_path.chmod(0o600)
        temporary_path.replace(self.config_path)

    def count_replicas(self) -> dict[str, int]:
        """Returns the number of shards on each page server that has any."""
        rows = [line.split() for line in self.run_command("log shards").splitlines()[1:]]
        return {row[0]: int(row[1]) for row in rows}

    def delete_node_data(self, node_name: str) -> None:
        shutil.rmtree(self.directory / node_name)

    def tier(self, evict: bool = False) -> None:
        self.run_command("tier", *(["--evict"] if evict else []))

    # Inspection

    def get_config(self) -> dict[str, Any]:
        return tomllib.loads(self.config_path.read_text())

    def format_bucket_options(self) -> list[str]:
        """Returns the `--set` options that give another cluster this one's object store."""
        store = self.get_config()["object_store"]
        settings = {"object_store.endpoint": store["endpoint"]}
        for name in ("read_write", "read_only"):
            settings |= {f"object_store.{name}.{key}": value for key, value in store[name].items()}
        return [f"--set={assignment}" for assignment in format_settings(settings)]

    def get_ca_path(self) -> Path | None:
        """Returns the CA certificate of a cluster with TLS."""
        tls = self.get_config().get("tls")
        return (self.config_path.parent / str(tls["ca_certificate"])).absolute() if tls else None

    def get_http_url(self, address: str) -> str:
        return f"{'https' if self.get_ca_path() else 'http'}://{address}"

    def get_node_config(self, node_name: str) -> dict[str, Any]:
        return dict(next(node for node in self.get_config()["node"] if node["name"] == node_name))

    def get_node_names(self, *roles: str) -> list[str]:
        return [node["name"] for node in self.get_config()["node"] if not roles or node["role"] in roles]

    def get_status(self) -> dict[str, Any]:
        status: dict[str, Any] = json.loads(self.run_command("status", "--json"))
        return status

    def is_healthy(self) -> bool:
        return all(node["state"] == "running" for node in self.get_status()["nodes"])

    def are_duties_assigned(self) -> bool:
        """Whether each singleton role has an active node and each shard an owner. Nodes are ready shortly before."""
        status = self.get_status()
        active_roles = {node["role"] for node in status["nodes"] if node["leader"]}
        if not active_roles >= {"log", "transcoder", "metadata"} or status["watermark_lsn"] is None:
            return False
        return sum(int(line.split()[2]) for line in self.run_command("log shards").splitlines()[1:]) == SHARD_COUNT

    def get_commit_lsn(self, timeout_seconds: float = 120) -> int:
        """Waits for a log leader, because the status has no `commit_lsn` during an election."""
        return int(wait_until(lambda: self.get_status()["commit_lsn"], "a log leader", timeout_seconds))

    def wait_for_fold(self, timeout_seconds: float) -> None:
        commit_lsn = self.get_commit_lsn(timeout_seconds)
        wait_until(lambda: (self.get_status()["watermark_lsn"] or 0) >= commit_lsn, "a fold", timeout_seconds)

    def get_max_staleness_seconds(self) -> int:
        return int(self.get_config().get("settings", {}).get("max_staleness_seconds", 60))

    def get_node_status(self, node_name: str) -> dict[str, Any]:
        return dict(next(node for node in self.get_status()["nodes"] if node["name"] == node_name))

    def get_leader(self, role: str = "log") -> str | None:
        nodes = self.get_status()["nodes"]
        return next((node["name"] for node in nodes if node["role"] == role and node["leader"]), None)

    def get_metrics(self, node_name: str) -> dict[str, float]:
        """Returns the node's Prometheus samples by name, labels included."""
        token = self.get_config()["credentials"]["cluster_secret"]
        text = self.send_request(self.get_node_config(node_name)["admin_address"], "/metrics", token)
        samples = (line.rsplit(" ", 1) for line in text.splitlines() if line and not line.startswith("#"))
        return {name: float(value) for name, value in samples}

    def count_compactions(self) -> float:
        """The compactor counts a job after publishing it, so the count can lag `waterline tier --compact`."""
        return self.get_metrics("compactor-0").get("waterline_compactions_total", 0)

    def read_log(self, node_name: str) -> str:
        path = self.directory / "logs" / f"{node_name}.log"
        return path.read_text(errors="replace") if path.exists() else ""

    def send_request(self, address: str, path: str, token: str = "", body: object = None) -> str:
        """Sends a GET, or a PUT if `body` is given."""
        request = urllib.request.Request(
            self.get_http_url(address) + path, headers={"Authorization": f"Bearer {token}"}
        )
        if body is not None:
            request.method, request.data = "PUT", json.dumps(body).encode()
        tls_context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
        if ca_path := self.get_ca_path():
            tls_context.load_verify_locations(ca_path)
        handlers = urllib.request.ProxyHandler({}), urllib.request.HTTPSHandler(context=tls_context)
        with urllib.request.build_opener(*handlers).open(request, timeout=30) as response:
            return str(response.read().decode())

    # The local object store

    def list_objects(self, pattern: str = "*") -> list[Path]:
        directories = [self.directory / node_name / "objects" for node_name in self.get_node_names("object-store")]
        return [path for directory in directories for path in read_live_files(directory, Path.stat, f"**/{pattern}")]

    def set_object_store_faults(self, faults: Mapping[str, object]) -> None:
        """Replaces each node's faults, for example with `{"rules": [{"action": "fail"}]}`. `{}` clears them."""
        for node_name in self.get_node_names("object-store"):
            self.send_object_store_request("/_faults", faults, node_name)

    def get_object_store_statistics(self) -> Any:
        """Returns the sums over the store's nodes."""
        totals: dict[str, Counter[str]] = {}
        for node_name in self.get_node_names("object-store"):
            for method, counts in json.loads(self.send_object_store_request("/_statistics", None, node_name)).items():
                totals.setdefault(method, Counter()).update(counts)
        return totals

    def send_object_store_request(self, path: str, body: object = None, node_name: str = "object-store") -> str:
        secret = self.get_config()["object_store"]["read_write"]["secret_access_key"]
        return self.send_request(self.get_node_config(node_name)["address"], path, secret, body)

    # Clients

    def get_postgres_environment(self, compute_index: int = 0, database: str = "postgres") -> dict[str, str]:
        """Returns the libpq variables that select a compute node."""
        address = self.get_node_config(self.get_node_names("compute")[compute_index])["address"]
        host, port = address.rsplit(":", 1)
        password = self.get_config()["credentials"]["postgres_password"]
        variables = {
            "PGHOST": host,
            "PGPORT": port,
            "PGUSER": "postgres",
            "PGPASSWORD": password,
            "PGDATABASE": database,
        }
        ca_path = self.get_ca_path()
        return variables | ({"PGSSLMODE": "verify-full", "PGSSLROOTCERT": str(ca_path)} if ca_path else {})

    def get_postgres_url(self, compute_index: int = 0, database: str = "postgres") -> str:
        variables = self.get_postgres_environment(compute_index, database)
        tls_parameters = "?sslmode={PGSSLMODE}&sslrootcert={PGSSLROOTCERT}" if "PGSSLMODE" in variables else ""
        return ("postgresql://{PGUSER}:{PGPASSWORD}@{PGHOST}:{PGPORT}/{PGDATABASE}" + tls_parameters).format(
            **variables
        )

    def connect_postgres(
        self, compute_index: int = 0, database: str = "postgres", **parameters: Any
    ) -> psycopg.Connection[Row]:
        """Returns a connection in autocommit mode and UTC, unless `parameters` say otherwise."""
        parameters = {
            "autocommit": True,
            "options": "-c timezone=UTC",
            "connect_timeout": 60,
            **KEEPALIVES,
            **parameters,
        }
        return psycopg.connect(self.get_postgres_url(compute_index, database), **parameters)

    def run_postgres_client(
        self, program: str, *arguments: object, compute_index: int = 0, database: str = "postgres"
    ) -> str:
        """Runs a stock client, such as `pgbench` or `pg_dump`, and returns its standard output."""
        environment = os.environ | self.get_postgres_environment(compute_index, database)
        return run_process(POSTGRES_BIN_DIRECTORY / program, *arguments, environment=environment)

    def run_psql(self, *arguments: object, compute_index: int = 0, database: str = "postgres") -> str:
        return self.run_postgres_client(
            "psql", "-XqAt", "-vON_ERROR_STOP=1", *arguments, compute_index=compute_index, database=database
        )

    def connect_query_server(
        self, database: str = "postgres", at_lsn: int | None = None, join_method: str = "hash", query_index: int = 0
    ) -> Any:
        """Returns an ADBC connection."""
        address = self.get_node_config(self.get_node_names("query")[query_index])["address"]
        headers = {"database": database, "join-method": join_method} | (
            {} if at_lsn is None else {"at-lsn": str(at_lsn)}
        )
        token = self.get_config()["credentials"]["analytics_token"]
        return engines.connect_flight_sql(address, token, headers, self.get_ca_path(), self.flight_timeout_seconds)

    def get_catalog_uri(self, metadata_index: int = 0) -> str:
        return self.get_http_url(
            self.get_node_config(self.get_node_names("metadata")[metadata_index])["catalog_address"]
        )

    def connect_duckdb(self, database: str = "postgres", metadata_index: int = 0) -> duckdb.DuckDBPyConnection:
        """Returns stock DuckDB, attached to the catalog at its newest watermark."""
        connection = engines.create_duckdb()
        if ca_path := self.get_ca_path():
            connection.execute(f"SET GLOBAL ca_cert_file = {engines.quote_literal(str(ca_path))}")
        token = self.get_config()["credentials"]["analytics_token"]
        engines.attach_catalog(connection, self.get_catalog_uri(metadata_index), database, token)
        return connection

    def query(
        self, sql: str, engine: Engine = "postgres", compute_index: int = 0, at_lsn: int | None = None
    ) -> list[Row]:
        """Runs `sql` on a new connection and returns its rows, if it has any."""
        if engine == "duckdb":
            assert at_lsn is None, "the catalog chooses the position"
            with self.connect_duckdb() as duckdb_connection:
                return engines.normalize_rows(duckdb_connection.execute(sql).fetchall())
        connection = (
            self.connect_postgres(compute_index) if engine == "postgres" else self.connect_query_server(at_lsn=at_lsn)
        )
        with connection, connection.cursor() as cursor:
            if engine == "postgres" and at_lsn is not None:
                cursor.execute(f"SET waterline.read_lsn = {at_lsn}")
            cursor.execute(sql)
            return engines.normalize_rows(cursor.fetchall()) if cursor.description else []

    def get_current_lsn(self) -> int:
        return int(self.query("SELECT waterline.current_lsn()")[0][0])
