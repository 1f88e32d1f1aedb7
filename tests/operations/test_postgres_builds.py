"""A compute node refuses a PostgreSQL whose minor version is untested, or whose ICU would give other index keys."""

import shutil
from pathlib import Path

import pytest

from harness import Cluster, wait_until
from harness.cluster import run_process
from harness.paths import POSTGRES_BIN_DIRECTORY

# Libraries that make the server report another version.
OTHER_ICU = "void ucol_getVersion_ICU_MAJOR(void *collator, char version[4]) { __builtin_memset(version, 1, 4); }"
OTHER_MINOR_VERSION = """
    #define _GNU_SOURCE
    #include <dlfcn.h>
    #include "postgres.h"
    #include "utils/guc.h"
    void *dlopen(const char *path, int flags) {
        SetConfigOption("server_version", "18.99 (Other)", PGC_INTERNAL, PGC_S_OVERRIDE);
        return ((void *(*)(const char *, int)) dlsym(RTLD_NEXT, "dlopen"))(path, flags);
    }"""


def build_installation(prefix: Path, source: str) -> None:
    shutil.copytree(POSTGRES_BIN_DIRECTORY.parent, prefix, symlinks=True)
    icu_major = min(path.name for path in prefix.glob("lib/libicuuc.so.*")).split(".")[2]
    (prefix / "shim.c").write_text(source.replace("ICU_MAJOR", icu_major))
    (prefix / "include/xlocale.h").write_text("")
    include_flags = (f"-I{prefix}/include", f"-I{prefix}/include/server")
    run_process("cc", "-shared", "-fPIC", *include_flags, "-o", prefix / "shim.so", prefix / "shim.c")
    server = prefix / "bin/postgres"
    real_server = server.rename(prefix / "bin/real_postgres")
    server.write_text(f'#!/bin/sh\nLD_PRELOAD={prefix}/shim.so exec {real_server} "$@"\n')
    server.chmod(0o755)


@pytest.mark.parametrize(
    ("source", "expected_message"),
    [(OTHER_ICU, "ICU collator versions"), (OTHER_MINOR_VERSION, "not tested with PostgreSQL 18.99")],
    ids=["icu", "minor version"],
)
def test_other_build_is_refused(start_cluster, monkeypatch, source: str, expected_message: str):
    cluster: Cluster = start_cluster(computes=1)
    build_installation(cluster.directory / "other_build", source)
    with monkeypatch.context() as patch:
        patch.setenv("WATERLINE_POSTGRES_PREFIX", str(cluster.directory / "other_build"))
        cluster.restart_node("compute-0", is_waiting=False)
    wait_until(lambda: expected_message in cluster.read_log("compute-0"), "the refusal")
    assert not cluster.is_healthy()
    cluster.restart_node("compute-0")
    assert cluster.query("SELECT 1") == [(1,)]


def test_untested_version_can_be_allowed(start_cluster, monkeypatch):
    settings = ["waterline.allow_untested_version = on", "waterline.enable_increments = on"]
    cluster: Cluster = start_cluster({"compute.postgres_settings": settings}, computes=1)
    build_installation(cluster.directory / "other_build", OTHER_MINOR_VERSION)
    monkeypatch.setenv("WATERLINE_POSTGRES_PREFIX", str(cluster.directory / "other_build"))
    run_process(cluster.binary, "config", "check", "--config", cluster.config_path)
    cluster.restart_node("compute-0")
    assert cluster.query("SHOW server_version") == [("18.99 (Other)",)]
