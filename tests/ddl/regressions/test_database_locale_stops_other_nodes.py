"""A database whose locale is installed on only one machine must be refused, or leave the other databases available."""

import subprocess
import time

import psycopg
import pytest

from harness import Cluster
from harness.cluster import run_process

RECOVERY_TIMEOUT_SECONDS = 45
# `pg_dump --create` writes these options for an ICU database of an ordinary installation.
CREATE_DATABASE = "CREATE DATABASE shop TEMPLATE template0 LOCALE_PROVIDER icu LOCALE '{locale}' ICU_LOCALE 'en-US'"


def install_locale(cluster: Cluster, *node_names: str) -> None:
    """Restarts the nodes in a private mount namespace that has en_US.UTF-8, as on a machine with that locale."""
    if subprocess.run(["unshare", "--mount", "true"]).returncode != 0:
        pytest.skip("creating a mount namespace is not permitted")
    if "en_US.utf8" in run_process("locale", "-a").split():
        pytest.skip("every process of this machine has en_US.UTF-8")
    directory = cluster.directory / "locales"
    directory.mkdir()
    run_process("localedef", "-i", "en_US", "-f", "UTF-8", directory / "en_US.utf8")
    prefix = ["unshare", "--mount", "sh", "-c", 'mount --bind "$0" /usr/lib/locale && exec "$@"', directory]
    run_process(*prefix, cluster.binary, "local", "restart", "--dir", cluster.directory, *node_names)


def read_orders(cluster: Cluster) -> object:
    """Returns the rows from the second compute node, or the last error."""
    deadline = time.monotonic() + RECOVERY_TIMEOUT_SECONDS
    while True:
        try:
            with cluster.connect_postgres(1, connect_timeout=15) as connection:
                return connection.execute("SELECT id FROM orders").fetchall()
        except psycopg.Error as error:
            if time.monotonic() > deadline:
                return str(error)
            time.sleep(1)


def check_other_database(cluster: Cluster, locale: str) -> None:
    cluster.query("CREATE TABLE orders (id int PRIMARY KEY); INSERT INTO orders VALUES (1)")
    try:
        cluster.query(CREATE_DATABASE.format(locale=locale))
    except psycopg.errors.FeatureNotSupported:
        return
    with cluster.connect_postgres(0, "shop") as connection:
        connection.execute("CREATE TABLE products (id int PRIMARY KEY)")
    assert read_orders(cluster) == [(1,)]


def test_locale_of_one_machine(cluster: Cluster) -> None:
    install_locale(cluster, "compute-0")
    check_other_database(cluster, "en_US.UTF-8")


@pytest.mark.parametrize(
    "options", ["LOCALE_PROVIDER icu ICU_LOCALE 'en-US' LC_CTYPE", "LOCALE_PROVIDER builtin LOCALE"]
)
def test_portable_locale_is_accepted(shared_cluster: Cluster, options: str) -> None:
    shared_cluster.query(f"CREATE DATABASE shop TEMPLATE template0 {options} 'C.UTF-8'")
    assert shared_cluster.run_psql("-c", "SELECT upper('é')", compute_index=1, database="shop") == "É\n"
    shared_cluster.query("DROP DATABASE shop")
