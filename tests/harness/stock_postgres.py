"""A PostgreSQL server without the extension, on a Unix socket."""

import os
import shutil
import subprocess
import tempfile
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from pathlib import Path

from harness.cluster import run_process
from harness.paths import POSTGRES_BIN_DIRECTORY, TEMPLATE_CACHE_VARIABLE

NOBODY_ID = 65534
INITDB_OPTIONS = ["-N", "-Upostgres", "-EUTF8", "--locale=C"]
BUILTIN_LOCALE_OPTIONS = ["--locale-provider=builtin", "--builtin-locale=C.UTF-8"]
STOCK_BIN_DIRECTORY = Path(os.environ.get("STOCK_POSTGRES_BIN_DIRECTORY", POSTGRES_BIN_DIRECTORY))


def get_command_prefix(directory: str) -> list[str]:
    """PostgreSQL refuses root. A user namespace gives root another id and keeps its access to files."""
    if os.geteuid() != 0:
        return []
    prefix = ["unshare", f"--map-user={NOBODY_ID}"]
    if shutil.which("unshare") and subprocess.run([*prefix, "true"]).returncode == 0:
        return prefix
    os.chown(directory, NOBODY_ID, NOBODY_ID)
    return ["setpriv", f"--reuid={NOBODY_ID}", f"--regid={NOBODY_ID}", "--clear-groups"]


def initialize_directory(directory: str, bin_directory: Path, command_prefix: list[str]) -> None:
    """Runs `initdb`, or copies its output from the template cache."""
    cache_directory = os.environ.get(TEMPLATE_CACHE_VARIABLE)
    template = Path(cache_directory, "stock" + str(bin_directory).replace("/", "-")) if cache_directory else None
    if template and template.exists():
        run_process("cp", "-aT", template, directory)
        return
    has_builtin_locale = "--builtin-locale" in run_process(bin_directory / "initdb", "--help")
    locale_options = BUILTIN_LOCALE_OPTIONS if has_builtin_locale else []
    run_process(*command_prefix, bin_directory / "initdb", *INITDB_OPTIONS, *locale_options, directory)
    if template:
        with tempfile.TemporaryDirectory(dir=cache_directory) as staging_directory:
            run_process("cp", "-aT", directory, f"{staging_directory}/data")
            # Another worker may have stored the template meanwhile.
            with suppress(OSError):
                Path(staging_directory, "data").rename(template)


@contextmanager
def run_stock_postgres(*settings: str, bin_directory: Path = STOCK_BIN_DIRECTORY) -> Iterator[str]:
    """Yields the server's URL. Its locale and time zone are those of a compute node. `settings` are NAME=VALUE."""
    with tempfile.TemporaryDirectory(prefix="stock-") as directory:
        prefix = get_command_prefix(directory)
        initialize_directory(directory, bin_directory, prefix)
        control = [*prefix, bin_directory / "pg_ctl", "-D", directory, "-l", f"{directory}/log"]
        options = " ".join(f"-c {setting}" for setting in ("timezone=UTC", "jit=off", *settings))
        run_process(*control, "-o", f"-h '' -k {directory} -p 5432 -F {options}", "start")
        try:
            yield f"postgresql://postgres@/postgres?host={directory}&port=5432"
        finally:
            run_process(*control, "-m", "immediate", "stop")
