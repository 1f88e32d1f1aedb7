"""Every statement of the scripts in `sql/` has the same rows, command tag and error as on stock PostgreSQL."""

import re
from pathlib import Path

import pytest

from harness.cluster import Cluster
from harness.oracle import Oracle

SCRIPTS = sorted(Path(__file__).parent.glob("*.sql"))
EVICT_DIRECTIVE = "\\evict"
# Errors in this class mean that the script itself is wrong.
SYNTAX_ERROR_CLASS = "42"


def split_statements(script: str) -> list[str]:
    """A statement starts in the first column, and its other lines are indented."""
    statements = (statement.strip() for statement in re.split(r"\n(?=\S)", script))
    return [statement for statement in statements if statement and not statement.startswith("--")]


@pytest.mark.parametrize("script", SCRIPTS, ids=lambda path: path.stem)
def test_script_matches_heap(shared_cluster: Cluster, script: Path) -> None:
    differences = []
    with Oracle.connect(shared_cluster) as oracle:
        for statement in split_statements(script.read_text()):
            if statement == EVICT_DIRECTIVE:
                shared_cluster.tier(evict=True)
                continue
            actual, expected = oracle.run_on_both(statement)
            if actual != expected or (expected.sqlstate or "").startswith(SYNTAX_ERROR_CLASS):
                differences.append(f"{statement}\n  actual:   {actual!s:.600}\n  expected: {expected!s:.600}")
    assert not differences, "\n".join(differences)
