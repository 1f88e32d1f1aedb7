"""A TLS cluster from `waterline config create`, with one `waterline machine` per loopback address."""

import os
import re
import signal
import ssl
import subprocess
import sys
import threading
import urllib.error
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack

import psutil
import psycopg
import pytest

from harness import REPOSITORY_DIRECTORY, Cluster, CommandError, reserve_ports, wait_until, wire, workload
from harness.cluster import run_process
from harness.paths import WATERLINE_BINARY
from harness.workload import LoadOptions, PgbenchRun

HOSTS = ["127.0.0.2", "127.0.0.3", "127.0.0.4"]


def create_config(path, *options):
    arguments = ["--config", path, "--hosts", ",".join(HOSTS), "--data-directory", path.parent, *options]
    run_process(WATERLINE_BINARY, "config", "create", *arguments)


def move_ports(path, base_port):
    path.write_text(re.sub(r':(65\d\d)"', lambda match: f':{int(match[1]) - 6540 + base_port}"', path.read_text()))


def is_healthy(cluster):
    return cluster.get_status()["problems"] == []


def start_machine(cluster, host):
    return subprocess.Popen([WATERLINE_BINARY, "machine", "--config", cluster.config_path, "--host", host])


def stop_machines(machines):
    for machine in machines:
        machine.send_signal(signal.SIGINT)
    for machine in machines:
        machine.wait()


@pytest.fixture
def deployment(tmp_path):
    """Yields the cluster and its machines' processes."""
    with ExitStack() as stack:
        cluster = Cluster(tmp_path, tmp_path / "deployed.toml")
        create_config(cluster.config_path, "--object-store-host", HOSTS[0])
        move_ports(cluster.config_path, stack.enter_context(reserve_ports()))
        machines = [start_machine(cluster, host) for host in HOSTS]
        stack.callback(stop_machines, machines)
        wait_until(lambda: is_healthy(cluster), "the deployed cluster")
        yield cluster, machines


def test_main_job_runs_over_tls_and_nodes_are_restarted(deployment):
    cluster, machines = deployment
    assert cluster.query("SELECT ssl FROM pg_stat_ssl WHERE pid = pg_backend_pid()") == [(True,)]
    workload.load_history(cluster, 2000)
    cluster.tier(evict=True)
    with PgbenchRun.start(cluster, LoadOptions(2000, 2, client_count=6)) as run:
        run.wait_for_transactions()

    old_pid = cluster.get_node_status("log-0")["pid"]
    psutil.Process(old_pid).kill()
    wait_until(lambda: is_healthy(cluster), "the restarted node")
    assert old_pid not in [node["pid"] for node in cluster.get_status()["nodes"]]
    cluster.tier()
    workload.compare_reports(cluster)

    children = psutil.Process(machines[2].pid).children(recursive=True)
    machines[2].send_signal(signal.SIGTERM)
    assert machines[2].wait() == 0
    assert not psutil.wait_procs(children, timeout=30)[1]
    assert "log-2 does not answer" in " ".join(cluster.get_status()["problems"])
    workload.check_invariants(cluster, "postgres")


def test_stress_test_checks_the_records_of_two_client_machines(deployment):
    cluster, _ = deployment

    def run_step(*arguments):
        environment = os.environ | {"PYTHONPATH": str(REPOSITORY_DIRECTORY / "tests")}
        command = [sys.executable, "-m", "stress", *arguments, "--config", cluster.config_path]
        return run_process(*command, environment=environment)

    def record_machine(index):
        path = cluster.directory / f"{index}.zip"
        load = ["--duration=8", "--connections=6", "--processes=1", "--rate=200", "--snapshot-interval=1"]
        run_step("record", f"--machine={index}", f"--output={path}", *load, "--readers", "postgres", "catalog")
        return path

    run_step("prepare", "--orders=1000")
    with ThreadPoolExecutor() as executor:
        paths = list(executor.map(record_machine, range(2)))
    assert "No promise was broken" in run_step("check", *paths)


def test_restart_of_a_machine_interrupts_no_transaction(deployment, monkeypatch):
    cluster, machines = deployment
    service_path = cluster.directory / "pg_service.conf"
    service_path.write_text(cluster.run_command("connect", "postgres"))
    monkeypatch.setenv("PGSERVICEFILE", str(service_path))
    cluster.query("CREATE TABLE counters AS SELECT 0 AS value")
    is_stopped = threading.Event()

    def increment_counter():
        commit_count = 0
        while not is_stopped.is_set():
            with psycopg.connect("service=waterline", host=HOSTS[0], port=port, autocommit=True) as connection:
                connection.execute("UPDATE counters SET value = value + 1")
            commit_count += 1
        return commit_count

    port = cluster.get_postgres_environment()["PGPORT"]
    with ThreadPoolExecutor() as executor, cluster.connect_postgres(1, autocommit=False) as open_transaction:
        commit_count = executor.submit(increment_counter)
        try:
            open_transaction.execute("INSERT INTO counters VALUES (NULL)")
            machines[1].terminate()
            wait_until(lambda: cluster.get_node_status("compute-1")["state"] != "running", "the drain")
            open_transaction.commit()
            open_transaction.close()
            assert machines[1].wait() == 0
            machines[1] = start_machine(cluster, HOSTS[1])
            wait_until(lambda: is_healthy(cluster), "the restarted machine")
        finally:
            is_stopped.set()
    assert cluster.query("SELECT count(*), sum(value) FROM counters") == [(2, commit_count.result())]


def test_reload_starts_added_nodes_and_stops_removed_ones(deployment):
    cluster, machines = deployment
    old_text = cluster.config_path.read_text()
    compactor_text = next(text for text in old_text.split("[[node]]") if '"compactor-0"' in text)
    cluster.replace_config(old_text + "\n[[node]]" + compactor_text.replace("-0", "-2").replace(HOSTS[0], HOSTS[2]))
    machines[2].send_signal(signal.SIGHUP)
    wait_until(lambda: is_healthy(cluster), "the added node")
    pid = cluster.get_node_status("compactor-2")["pid"]

    cluster.replace_config(old_text)
    machines[2].send_signal(signal.SIGHUP)
    wait_until(lambda: not psutil.pid_exists(pid), "the removed node to exit")
    assert is_healthy(cluster)


def test_connect_names_nodes_that_are_running(deployment):
    cluster, machines = deployment
    stop_machines(machines[:1])
    for engine in ("duckdb", "adbc"):
        assert f"://{HOSTS[1]}:" in cluster.run_command("connect", engine)


def test_admin_listener_with_tls_requires_the_monitoring_token(deployment):
    cluster, _ = deployment
    address, credentials = cluster.get_node_config("log-0")["admin_address"], cluster.get_config()["credentials"]
    assert "waterline_node_ready 1" in cluster.send_request(address, "/metrics", credentials["monitoring_token"])
    assert cluster.send_request(address, "/health") == "ready\n"
    for token in ("", credentials["analytics_token"]):
        with pytest.raises(urllib.error.HTTPError, match="401"):
            cluster.send_request(address, "/metrics", token)


def test_status_holds_no_secret_and_names_a_wrong_one(deployment):
    cluster, _ = deployment
    credentials = cluster.get_config()["credentials"]
    output = cluster.run_command("status") + cluster.run_command("status", "--json")
    assert not any(secret in output for secret in credentials.values())
    other_path = cluster.directory / "other.toml"
    other_path.write_text(cluster.config_path.read_text().replace(credentials["cluster_secret"], "x" * 32))
    problems = Cluster(cluster.directory, other_path).get_status()["problems"]
    assert "has another credentials.cluster_secret" in problems[-1]


def test_example_alerts_use_only_exported_metrics(deployment):
    cluster, _ = deployment
    cluster.query("CREATE TABLE items AS SELECT 1 AS id")
    cluster.tier()
    exported_names = {name.split("{")[0] for node in cluster.get_node_names() for name in cluster.get_metrics(node)}
    used_names = re.findall(r"\b(?:waterline|process)_\w+", (REPOSITORY_DIRECTORY / "deploy/alerts.yml").read_text())
    assert used_names
    assert set(used_names) <= exported_names


def test_check_warns_of_placeholders_zones_and_uncertified_hosts(tmp_path):
    path = tmp_path / "cluster.toml"
    create_config(path, "--endpoint", "http://s3.example.com", "--allow-http", "--bucket", "orders")
    path.write_text(path.read_text().replace(f'zone = "{HOSTS[1]}"', f'zone = "{HOSTS[0]}"').replace(HOSTS[2], "db3"))
    output = run_process(WATERLINE_BINARY, "config", "check", "--config", path)
    for text in ("not valid for db3", "read_only still holds a placeholder", "unencrypted", "has 2 of 3 log nodes"):
        assert text in output


def test_check_warns_until_the_bundle_has_the_authority_of_the_store(tmp_path):
    path, store_path = tmp_path / "cluster.toml", tmp_path / "store/cluster.toml"
    for config_path in (path, store_path):
        create_config(config_path, "--endpoint", "https://127.0.0.1:9000", "--bucket", "orders")
    path.write_text(path.read_text().replace("\nbucket =", '\nca_certificate = "store/tls/ca.pem"\nbucket ='))
    assert "client-bundle.pem lacks" in run_process(WATERLINE_BINARY, "config", "check", "--config", path)
    run_process(WATERLINE_BINARY, "config", "certificates", "--config", path)
    assert "client-bundle.pem" not in run_process(WATERLINE_BINARY, "config", "check", "--config", path)


def test_new_certificate_keeps_the_authority(tmp_path):
    path = tmp_path / "cluster.toml"
    options = ["--endpoint", "https://s3.example.com", "--bucket", "orders"]
    create_config(path, *options)
    assert "REPLACE_WITH_READ_WRITE_KEY" in path.read_text()
    old_files = {file.name: file.read_bytes() for file in (tmp_path / "tls").iterdir()}
    run_process(WATERLINE_BINARY, "config", "certificates", "--config", path)
    changed_names = {name for name, content in old_files.items() if (tmp_path / "tls" / name).read_bytes() != content}
    assert changed_names == {"node.pem", "node.key"}
    with pytest.raises(CommandError, match="exists; a new one would have other credentials"):
        create_config(path, *options)


def test_postgres_listener_negotiates_tls_and_binds_the_channel(deployment):
    cluster, _ = deployment
    for version in ("TLSv1.2", "TLSv1.3"):
        for negotiation in ("postgres", "direct"):
            options = {"ssl_max_protocol_version": version, "sslnegotiation": negotiation, "channel_binding": "require"}
            with cluster.connect_postgres(**options) as connection:
                sql = "SELECT version, current_setting('ssl') FROM pg_stat_ssl WHERE pid = pg_backend_pid()"
                assert connection.execute(sql).fetchall() == [(version, "on")]
                text = "x" * 20_000_000
                assert connection.execute("SELECT %s::text", [text]).fetchall() == [(text,)]

    def connect_with_tls(request):
        client = wire.WireClient(cluster.get_postgres_url())
        client.socket.sendall(request)
        assert not request or client.read_bytes(1) == b"S"
        context = ssl.create_default_context(cafile=cluster.get_ca_path())
        client.socket = context.wrap_socket(client.socket, server_hostname=HOSTS[0])
        return client

    def get_error_message(messages):
        return wire.parse_error(messages[-1][1])["M"]

    with connect_with_tls(wire.SSL_REQUEST + wire.build_startup(user="postgres")) as client:
        assert get_error_message(client.read_until()) == "received unencrypted data after SSL request"
    with connect_with_tls(b"") as client_without_alpn:
        assert client_without_alpn.read_until() == []
    with connect_with_tls(wire.SSL_REQUEST) as client:
        client.send_startup()
        reply = client.exchange_messages(wire.build_sasl_start(b"y,,n=,r=nonce"))
        assert get_error_message(reply) == "SCRAM channel binding negotiation error"
    with connect_with_tls(wire.SSL_REQUEST) as client:
        client.send_startup()
        header = b"p=tls-server-end-point,,"
        server_first = client.fetch_server_first(wire.build_sasl_start(header + b"n=,r=nonce", b"SCRAM-SHA-256-PLUS"))
        client_final = wire.build_client_final(client.parameters["password"], server_first, header + bytes(32))
        reply = client.exchange_messages(wire.build_message(b"p", client_final))
        assert get_error_message(reply) == "SCRAM channel binding check failed"
