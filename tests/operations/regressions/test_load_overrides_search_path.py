"""`waterline load` must resolve the names in a table's defaults and checks as the owner's COPY does."""

from decimal import Decimal

import pytest

from harness import Cluster

SCHEMA = """
CREATE SCHEMA shop;
CREATE TABLE shop.tax_rates AS SELECT 0.20 AS rate;
CREATE TABLE public.tax_rates AS SELECT 0.05 AS rate;
CREATE FUNCTION shop.get_tax_rate() RETURNS numeric LANGUAGE sql STABLE AS 'SELECT rate FROM tax_rates';
CREATE TABLE shop.loaded_orders (id int PRIMARY KEY, tax_rate numeric DEFAULT shop.get_tax_rate());
CREATE TABLE shop.copied_orders (LIKE shop.loaded_orders INCLUDING ALL);
ALTER DATABASE postgres SET search_path = shop, public"""


@pytest.fixture(scope="module")
def load_cluster(start_shared_cluster) -> Cluster:
    cluster = start_shared_cluster(log_nodes=1, page_servers=1, computes=1)
    cluster.query(SCHEMA)
    return cluster


def test_load_uses_the_search_path_of_the_database(load_cluster, tmp_path):
    path = tmp_path / "rows.csv"
    path.write_text("id\n1\n")
    load_cluster.run_command("load", "shop.loaded_orders", path)
    assert load_cluster.query("TABLE shop.loaded_orders") == [(1, Decimal("0.20"))]


def test_copy_uses_the_search_path_of_the_database_control(load_cluster):
    statement = "COPY shop.copied_orders (id) FROM STDIN"
    with load_cluster.connect_postgres() as connection, connection.cursor().copy(statement) as copy:
        copy.write("1\n")
    assert load_cluster.query("TABLE shop.copied_orders") == [(1, Decimal("0.20"))]


def test_settings_of_the_owner_override_those_of_the_database(load_cluster, tmp_path):
    load_cluster.query(
        r"""CREATE ROLE "o'\wner"; CREATE TABLE public.visits (day date, at timestamptz, note text,
            path text DEFAULT current_setting('search_path'), tenant text DEFAULT current_setting('app.tenant'));
        ALTER TABLE public.visits OWNER TO "o'\wner"; ALTER DATABASE postgres SET app.tenant = 'none';
        ALTER ROLE "o'\wner" SET search_path = ''; ALTER ROLE "o'\wner" SET datestyle = 'DMY';
        ALTER ROLE "o'\wner" SET timezone = 'Europe/Berlin'; ALTER ROLE "o'\wner" SET app.tenant = 'a=b';
        ALTER ROLE "o'\wner" SET standard_conforming_strings = off; ALTER ROLE "o'\wner" SET statement_timeout = 1;
        ALTER ROLE "o'\wner" IN DATABASE postgres SET timezone = 'Asia/Tokyo'"""
    )
    path = tmp_path / "rows.csv"
    path.write_text("day,at,note\n01/02/2024,2024-01-01 09:00,\\N\n")
    load_cluster.run_command("load", "visits", path, r"--null=\N")
    rows = load_cluster.query("SELECT day::text, at::text, note, path, tenant FROM visits")
    assert rows == [("2024-02-01", "2024-01-01 00:00:00+00", None, '""', "a=b")]


def test_load_uses_the_search_path_of_the_configuration(start_cluster, tmp_path):
    cluster = start_cluster({"compute.postgres_settings": ["search_path = 'shop, public'"]}, computes=1, log_nodes=1)
    cluster.query("CREATE TABLE visits (id int, path text DEFAULT current_setting('search_path'))")
    (tmp_path / "rows.csv").write_text("id\n1\n")
    cluster.run_command("load", "visits", tmp_path / "rows.csv")
    assert cluster.query("TABLE visits") == [(1, "shop, public")]
