"""Stock clients of the three engines: psycopg, ADBC Flight SQL and DuckDB."""

import datetime
import functools
import importlib.resources
from pathlib import Path
from typing import Any, Literal

import adbc_driver_flightsql.dbapi
import duckdb

Engine = Literal["postgres", "query-server", "duckdb"]
ENGINES: tuple[Engine, ...] = ("postgres", "query-server", "duckdb")
Row = tuple[Any, ...]
# Matches the errors of ADBC and DuckDB that a valid query must not get, whichever nodes fail. The drivers report an
# error in the middle of a stream with the same text, but without its class.
UNEXPECTED_ERROR_PATTERN = (
    r"(\(|code = )(Internal|InvalidArgument|DataLoss|Unimplemented|Unauthenticated)\b"
    r"|^(INTERNAL|Binder|Catalog|Conversion|Invalid Input) Error|InternalServerError|Forbidden|NoSuchKey"
)


def quote_literal(text: str) -> str:
    return "'" + text.replace("'", "''") + "'"


def open_duckdb(thread_count: int, checks_signatures: bool) -> duckdb.DuckDBPyConnection:
    options = {"autoinstall_known_extensions": False, "allow_community_extensions": False, "threads": thread_count}
    connection = duckdb.connect(config={**options, "allow_unsigned_extensions": not checks_signatures})
    for name in ("httpfs", "avro", "iceberg"):
        package = importlib.resources.files(f"duckdb_extension_{name}")
        path = package / "extensions" / f"v{duckdb.__version__}" / f"{name}.duckdb_extension"
        connection.execute(f"LOAD {quote_literal(str(path))}")
    return connection


@functools.cache
def check_extension_signatures() -> None:
    """DuckDB would hash the extensions' files for each connection, which takes half a second."""
    open_duckdb(thread_count=4, checks_signatures=True).close()


def create_duckdb(thread_count: int = 4) -> duckdb.DuckDBPyConnection:
    """Returns an in-memory DuckDB with the Iceberg extension, loaded from the installed wheels."""
    check_extension_signatures()
    connection = open_duckdb(thread_count, checks_signatures=False)
    connection.execute("SET TimeZone = 'UTC'; SET enable_progress_bar = false")
    # As in the settings that `waterline connect` prints: a refresh that the catalog refuses can abort the process.
    connection.execute("SET httpfs_enable_credential_refresh = false")
    return connection


def attach_catalog(
    connection: duckdb.DuckDBPyConnection, uri: str, warehouse: str, token: str, schema: str = "public"
) -> None:
    """Attaches the catalog as `waterline`, which pins a log position."""
    connection.execute(
        f"ATTACH {quote_literal(warehouse)} AS waterline "
        f"(TYPE iceberg, ENDPOINT {quote_literal(uri)}, TOKEN {quote_literal(token)})"
    )
    connection.execute(f"USE waterline.{schema}")


def connect_flight_sql(
    address: str, token: str, headers: dict[str, str], ca_path: Path | None, timeout_seconds: int
) -> Any:
    options = {f"adbc.flight.sql.rpc.call_header.{name}": value for name, value in headers.items()}
    options["adbc.flight.sql.authorization_header"] = f"Bearer {token}"
    options |= {f"adbc.flight.sql.rpc.timeout_seconds.{step}": str(timeout_seconds) for step in ("query", "fetch")}
    if ca_path:
        options["adbc.flight.sql.client_option.tls_root_certs"] = ca_path.read_text()
    uri = f"{'grpc+tls' if ca_path else 'grpc'}://{address}"
    return adbc_driver_flightsql.dbapi.connect(uri, db_kwargs=options, autocommit=True)


def normalize_rows(rows: list[Row]) -> list[Row]:
    """Converts time-zone-aware timestamps to `datetime.UTC`, since each driver has its own time-zone class."""

    def normalize_value(value: Any) -> Any:
        is_aware = isinstance(value, datetime.datetime) and value.tzinfo is not None
        return value.astimezone(datetime.UTC) if is_aware else value

    return [tuple(map(normalize_value, row)) for row in rows]
