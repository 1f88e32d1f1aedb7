"""A libpq service with `options` replaces `PGOPTIONS`, which has the settings that keep migrated values exact."""

from collections.abc import Iterator
from pathlib import Path

import pytest

from harness.cluster import CommandError
from harness.migration import Migration, create_migration
from harness.stock_postgres import run_stock_postgres

XFAIL_REASON = "other: `waterline migrate` refuses a source whose libpq service has `options`. They work in the URL."
SERVICE_OPTIONS = "options=-c statement_timeout=1h"
REFUSAL = "does not get the connection options"


@pytest.fixture(scope="module")
def server_url() -> Iterator[str]:
    with run_stock_postgres("wal_level=logical", "extra_float_digits=0") as url:
        yield url


@pytest.fixture
def migration(shared_cluster, server_url: str, tmp_path: Path, monkeypatch, request) -> Iterator[Migration]:
    monkeypatch.setenv("PGSERVICEFILE", str(tmp_path / "pg_service.conf"))
    with create_migration(shared_cluster, server_url, request.node.name, tmp_path) as migration:
        migration.query_source("CREATE TABLE rates (id int PRIMARY KEY, rate float8)")
        migration.query_source("INSERT INTO rates VALUES (1, 0.1::float8 + 0.2::float8)")
        yield migration


def write_service(migration: Migration, line: str) -> None:
    (migration.state_directory / "pg_service.conf").write_text(f"[shop]\nuser=postgres\n{line}\n")


def start_migration(migration: Migration, service_line: str, url_suffix: str = "") -> None:
    write_service(migration, service_line)
    migration.run_command("start", "--source", f"{migration.source_url}&service=shop{url_suffix}", "--jobs=1")


def check_cutover(migration: Migration) -> None:
    migration.query_source("INSERT INTO rates VALUES (2, 0.1::float8 + 0.2::float8)")
    migration.run_command("cutover")
    assert migration.query_target("SELECT count(*) FROM rates WHERE rate = 0.1::float8 + 0.2::float8") == [(2,)]


def test_start_detects_service_options(migration: Migration) -> None:
    with pytest.raises(CommandError, match=REFUSAL):
        start_migration(migration, SERVICE_OPTIONS)


def test_cutover_detects_later_service_options(migration: Migration) -> None:
    start_migration(migration, "")
    write_service(migration, SERVICE_OPTIONS)
    with pytest.raises(CommandError, match=REFUSAL):
        migration.run_command("cutover")


@pytest.mark.xfail(reason=XFAIL_REASON, raises=CommandError, strict=True)
def test_service_options_are_accepted(migration: Migration) -> None:
    start_migration(migration, SERVICE_OPTIONS)
    check_cutover(migration)


def test_url_options_control(migration: Migration) -> None:
    start_migration(migration, "", "&options=-c%20statement_timeout%3D1h")
    check_cutover(migration)
