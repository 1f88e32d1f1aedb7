"""A `money` value in an array, a composite or a range must not depend on the `lc_monetary` of any session."""

import subprocess

import pytest

from harness import Cluster
from harness.cluster import run_process

LOCALES = ("de_DE", "en_GB", "es_CL")
# The column's type, a value of 100 minor units, and the expression that extracts those.
CONTAINERS = {
    "array": ("money[]", "ARRAY[amount]", "nested[1]"),
    "composite": ("price", "ROW(amount, 'net')::price", "(nested).amount"),
    "range": ("money_range", "money_range(amount, NULL)", "lower(nested)"),
}


@pytest.fixture(scope="module")
def localized_cluster(start_shared_cluster) -> Cluster:
    """A cluster that finds `LOCALES` installed. A private mount namespace leaves the machine's locales unchanged."""
    if subprocess.run(["unshare", "--mount", "true"]).returncode != 0:
        pytest.skip("creating a mount namespace is not permitted")
    cluster: Cluster = start_shared_cluster()
    directory = cluster.directory / "locales"
    directory.mkdir()
    for locale in LOCALES:
        run_process("localedef", "-i", locale, "-f", "UTF-8", directory / f"{locale}.utf8")
    cluster.stop()
    prefix = ["unshare", "--mount", "sh", "-c", 'mount --bind "$0" /usr/lib/locale && exec "$@"', directory]
    run_process(*prefix, cluster.binary, "local", "start", "--dir", cluster.directory)
    cluster.query("CREATE TYPE price AS (amount money, kind text); CREATE TYPE money_range AS RANGE (subtype = money)")
    return cluster


def check_round_trip(cluster: Cluster, container: str, writer_locale: str, reader_locale: str) -> None:
    column_type, value, extraction = CONTAINERS[container]
    cluster.query(
        f"""DROP TABLE IF EXISTS orders; CREATE TABLE orders (id int PRIMARY KEY, amount money, nested {column_type});
            INSERT INTO orders VALUES (1, '1.00')"""
    )
    with cluster.connect_postgres() as writer, cluster.connect_postgres() as reader:
        writer.execute("SELECT set_config('lc_monetary', %s, false)", [writer_locale])
        writer.execute(f"UPDATE orders SET nested = {value}".encode())
        reader.execute("SELECT set_config('lc_monetary', %s, false)", [reader_locale])
        [(actual, expected)] = reader.execute(f"SELECT {extraction}, amount FROM orders".encode()).fetchall()
    assert actual == expected


@pytest.mark.parametrize("container", CONTAINERS)
def test_amount_is_unchanged(localized_cluster: Cluster, container: str):
    check_round_trip(localized_cluster, container, "es_CL.utf8", "C")


@pytest.mark.parametrize("writer_locale, reader_locale", [("de_DE.utf8", "C"), ("C", "en_GB.utf8")])
def test_row_is_readable(localized_cluster: Cluster, writer_locale: str, reader_locale: str):
    check_round_trip(localized_cluster, "array", writer_locale, reader_locale)


@pytest.mark.parametrize("container", CONTAINERS)
def test_same_locale_control(localized_cluster: Cluster, container: str):
    check_round_trip(localized_cluster, container, "es_CL.utf8", "es_CL.utf8")
