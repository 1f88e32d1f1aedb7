"""`waterline migrate` preserves the stored text of `xml` values."""

from collections.abc import Iterator
from pathlib import Path

import pytest

from harness import Cluster, CommandError
from harness.migration import Migration, create_migration
from harness.stock_postgres import STOCK_BIN_DIRECTORY, run_stock_postgres

OLDER_BIN_DIRECTORY = Path("/usr/lib/postgresql/15/bin")
DOCUMENT = '<?xml version="1.0" encoding="UTF-8"?>\n<invoice/>'
GENERATED_DEFINITION = "xml GENERATED ALWAYS AS (xmlparse(DOCUMENT body)) STORED"
# `xml_out` changes each of these values, and the last three again in a second call.
CHANGED_VALUES = [
    DOCUMENT,
    "<?xml version='1.1' encoding='UTF-8'?><a/>",
    '<?xml version="1.0"?>\n\n\n<a b="c">\\ %s é</a>',
    "\n\n<a/>",
    "\n\n",
]
NESTED_SCHEMA = """
CREATE DOMAIN page AS xml; CREATE DOMAIN pages AS page[];
CREATE TYPE attachment AS (dropped int, "a""b" text, item page, elements xml[]);
ALTER TYPE attachment DROP ATTRIBUTE dropped;
CREATE TABLE keyed (id int PRIMARY KEY, note text, item page, dimension pages,
    elements attachment[], single attachment);
CREATE TABLE keyless (LIKE keyed); ALTER TABLE keyless REPLICA IDENTITY FULL"""
NESTED_INSERT = """INSERT INTO {table}
    SELECT {first_id} + number, NULL, body, array_fill(body, '{{2,1}}', '{{0,5}}'),
        ARRAY[single, NULL, ROW(NULL, NULL, '{{}}')::attachment], CASE WHEN body IS NOT NULL THEN single END
    FROM unnest(ARRAY[{values}, '', NULL]::xml[]) WITH ORDINALITY AS input (body, number),
        LATERAL (SELECT ROW('", x', body, ARRAY[body, NULL])::attachment) AS parts (single)"""
NESTED_QUERY = """SELECT id, note, item::text, dimension::text[]::text, (elements[1]).item::text,
    (elements[1]).elements::text[], (single).item::text, {table}::text FROM {table} ORDER BY id"""

pytestmark = pytest.mark.skipif(
    not (OLDER_BIN_DIRECTORY / "postgres").exists(), reason=f"{OLDER_BIN_DIRECTORY} has no server"
)


@pytest.fixture(scope="module")
def server_url() -> Iterator[str]:
    with run_stock_postgres("wal_level=logical", bin_directory=OLDER_BIN_DIRECTORY) as url:
        yield url


def check_stored_text(
    cluster: Cluster, server_url: str, state_directory: Path, database: str, column_definition: str, body: str
) -> None:
    with create_migration(cluster, server_url, database, state_directory) as migration:
        migration.query_source(f"""CREATE TABLE invoices (id int PRIMARY KEY, body text, document {column_definition});
            INSERT INTO invoices VALUES (1, '{body}')""")
        migration.start_migration()
        migration.run_command("verify")
        migration.run_command("cutover")
        query = "SELECT document::text FROM invoices"
        assert migration.query_source(query) == [(body,)]
        assert migration.query_target(query) == [(body,)]


def test_generated_column(shared_cluster: Cluster, server_url: str, tmp_path: Path) -> None:
    check_stored_text(shared_cluster, server_url, tmp_path, "generated_xml", GENERATED_DEFINITION, DOCUMENT)


def test_ordinary_column(shared_cluster: Cluster, server_url: str, tmp_path: Path) -> None:
    definition = f"xml DEFAULT '{DOCUMENT}'::text::xml"
    check_stored_text(shared_cluster, server_url, tmp_path, "ordinary_xml", definition, DOCUMENT)


def test_no_declaration_control(shared_cluster: Cluster, server_url: str, tmp_path: Path) -> None:
    check_stored_text(shared_cluster, server_url, tmp_path, "undeclared_xml", GENERATED_DEFINITION, "<invoice/>")


def write_tables(migration: Migration, statement: str, first_id: int = 0) -> None:
    values = ", ".join(f"$${value}$$" for value in CHANGED_VALUES)
    for table in ("keyed", "keyless"):
        migration.query_source(statement.format(table=table, first_id=first_id, values=values))


@pytest.mark.parametrize("bin_directory", [OLDER_BIN_DIRECTORY, STOCK_BIN_DIRECTORY], ids=["older", "stock"])
def test_nested_and_streamed_values(start_cluster, tmp_path: Path, bin_directory: Path) -> None:
    cluster = start_cluster()
    cluster.query("CREATE ROLE clerk")
    with (
        run_stock_postgres("wal_level=logical", bin_directory=bin_directory) as url,
        create_migration(cluster, url, "nested_xml", tmp_path) as migration,
    ):

        def check_tables() -> None:
            for query in (NESTED_QUERY.format(table=table) for table in ("keyed", "keyless")):
                assert migration.query_target(query) == migration.query_source(query)

        migration.query_source(f"{NESTED_SCHEMA}; CREATE ROLE clerk; ALTER TABLE keyed OWNER TO clerk")
        for first_id in (0, 10, 20):
            write_tables(migration, NESTED_INSERT, first_id)
        # These rows differ only in their leading newlines.
        write_tables(migration, "INSERT INTO keyless (id, item) VALUES (29, E'\\n\\n<a/>'), (29, '<a/>')")
        migration.start_migration()
        check_tables()
        write_tables(migration, NESTED_INSERT, 30)
        write_tables(migration, "UPDATE {table} SET note = 'copied' WHERE id / 10 = 1")
        write_tables(migration, "DELETE FROM {table} WHERE id / 10 = 2")
        migration.run_command("verify")
        write_tables(migration, "UPDATE {table} SET note = 'streamed' WHERE id / 10 = 3")
        migration.run_command("verify")
        migration.run_command("cutover")
        check_tables()


def test_verify_finds_other_document(shared_cluster: Cluster, server_url: str, tmp_path: Path) -> None:
    with create_migration(shared_cluster, server_url, "altered_xml", tmp_path) as migration:
        migration.query_source("CREATE TABLE invoices (id int PRIMARY KEY, document xml)")
        migration.query_source("INSERT INTO invoices VALUES (1, '<a>b</a>')")
        migration.start_migration()
        migration.query_target("UPDATE invoices SET document = E'<a>\\nb</a>'")
        with pytest.raises(CommandError, match="tables differ"):
            migration.run_command("verify")


def test_role_cannot_disable_event_trigger(shared_cluster: Cluster, tmp_path: Path) -> None:
    shared_cluster.query("CREATE ROLE xml_owner")
    with (
        run_stock_postgres("wal_level=logical") as url,
        create_migration(shared_cluster, url, "exported_xml", tmp_path) as migration,
    ):
        migration.query_source(f"""
            CREATE ROLE xml_owner; CREATE ROLE mover LOGIN REPLICATION IN ROLE xml_owner;
            GRANT CREATE ON DATABASE exported_xml TO mover;
            CREATE TABLE invoices (id int PRIMARY KEY, document xml); ALTER TABLE invoices OWNER TO xml_owner;
            INSERT INTO invoices VALUES (1, '{DOCUMENT}');
            CREATE FUNCTION ignore_ddl() RETURNS event_trigger LANGUAGE plpgsql AS 'BEGIN END';
            CREATE EVENT TRIGGER ignore_ddl ON ddl_command_start EXECUTE FUNCTION ignore_ddl()""")
        migration.run_command("start", "--source", f"{migration.source_url}&user=mover")
        migration.run_command("cutover")
        assert migration.query_target("SELECT document::text FROM invoices") == [(DOCUMENT,)]
