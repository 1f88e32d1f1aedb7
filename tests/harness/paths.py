"""Locations in the checkout."""

import os
from pathlib import Path

REPOSITORY_DIRECTORY = Path(__file__).resolve().parents[2]
TOOLS_DIRECTORY = REPOSITORY_DIRECTORY / ".tools"
POSTGRES_BIN_DIRECTORY = TOOLS_DIRECTORY / "postgres/bin"
WORKLOAD_DIRECTORY = REPOSITORY_DIRECTORY / "workload"
WATERLINE_BINARY = Path(os.environ.get("WATERLINE_BINARY", REPOSITORY_DIRECTORY / "target/debug/waterline"))
# Names a directory in which new clusters and stock servers keep PostgreSQL's data directories, to copy them later.
TEMPLATE_CACHE_VARIABLE = "WATERLINE_TEST_TEMPLATE_CACHE"
