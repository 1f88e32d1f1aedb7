"""DDL reaches the other compute nodes under any `tls.ca_certificate` with which the cluster reports itself healthy."""

from contextlib import ExitStack
from pathlib import Path

from harness import Cluster, reserve_ports, wait_until
from harness.cluster import run_process
from operations.test_deployment import HOSTS, create_config, move_ports, start_machine, stop_machines


def issue_certificate(directory: Path, name: str, issuer: str | None, *extensions: str) -> str:
    options = ["-keyout", directory / f"{name}.key", "-out", directory / f"{name}.pem", "-subj", f"/CN={name}"]
    options += ["-CA", directory / f"{issuer}.pem", "-CAkey", directory / f"{issuer}.key"] if issuer else []
    options += [f"-addext={extension}" for extension in extensions]
    run_process("openssl", "req", "-x509", "-newkey", "rsa:2048", "-nodes", "-days", 365, *options)
    return (directory / f"{name}.pem").read_text()


def check_ddl_fails_no_transaction(directory: Path, trusted_name: str) -> None:
    with ExitStack() as stack:
        cluster, tls_directory = Cluster(directory, directory / "cluster.toml"), directory / "tls"
        create_config(cluster.config_path, "--object-store-host", HOSTS[0])
        move_ports(cluster.config_path, stack.enter_context(reserve_ports()))
        issue_certificate(tls_directory, "root", None)
        intermediate = issue_certificate(tls_directory, "intermediate", "root")
        host_names = "subjectAltName=" + ",".join(f"IP:{host}" for host in HOSTS)
        node = issue_certificate(tls_directory, "node", "intermediate", "basicConstraints=CA:false", host_names)
        (tls_directory / "node.pem").write_text(node + intermediate)
        for name in ("ca.pem", "client-bundle.pem"):
            (tls_directory / name).write_text((tls_directory / f"{trusted_name}.pem").read_text())
        stack.callback(stop_machines, [start_machine(cluster, host) for host in HOSTS])
        wait_until(lambda: cluster.get_status()["problems"] == [], "the deployed cluster")
        root_path = str(tls_directory / "root.pem")
        with (
            cluster.connect_postgres(0, sslrootcert=root_path) as administrator,
            cluster.connect_postgres(1, sslrootcert=root_path) as writer,
        ):
            administrator.execute("CREATE TABLE orders (id int PRIMARY KEY)")
            with writer.transaction():
                writer.execute("INSERT INTO orders VALUES (1)")
                administrator.execute("CREATE TABLE unrelated (id int)")
            administrator.execute("CREATE INDEX ON orders ((id + 1))")
        cluster.tier()
        cluster.run_command("verify")


def test_intermediate_authority(tmp_path):
    check_ddl_fails_no_transaction(tmp_path, "intermediate")


def test_root_authority_control(tmp_path):
    check_ddl_fails_no_transaction(tmp_path, "root")
