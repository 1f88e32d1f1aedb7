"""Prints the test files that `cargo xtask test --quick AREA` runs."""

import argparse
import subprocess
from collections.abc import Iterable
from pathlib import Path

from harness.costs import EXPECTED_COSTS_PATH, Cost, read_costs
from harness.paths import REPOSITORY_DIRECTORY

CORE_PATTERNS = ["transactions/test_main_job.py", "differential/test_*.py", "histories/test_*.py"]
MAX_CPU_SECONDS = 35


def select_files(
    repository_directory: Path, area: str, costs: dict[str, Cost], changed_names: Iterable[str]
) -> list[str]:
    def list_files(pattern: str) -> set[str]:
        return {str(path.relative_to(repository_directory)) for path in repository_directory.glob(f"tests/{pattern}")}

    area_names = list_files(f"{area}/**/test_*.py")
    if not area_names:
        areas = sorted({Path(name).parts[1] for name in list_files("*/test_*.py")})
        raise ValueError(f"tests/{area} has no tests; expected one of {', '.join(areas)}")
    cheap_names = {name for name in area_names if costs.get(name, Cost()).cpu_seconds < MAX_CPU_SECONDS}
    return sorted(cheap_names.union(*map(list_files, CORE_PATTERNS), list_files("**/test_*.py") & set(changed_names)))


def list_changed_files() -> list[str]:
    """Returns the files that differ from the branch `main`, committed or not."""
    commands = [["diff", "--name-only", "--merge-base", "main"], ["ls-files", "--others", "--exclude-standard"]]
    outputs = (subprocess.check_output(["git", *command], cwd=REPOSITORY_DIRECTORY, text=True) for command in commands)
    return [name for output in outputs for name in output.splitlines()]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("area", help="a directory of tests/")
    area, costs = parser.parse_args().area, read_costs(EXPECTED_COSTS_PATH)
    try:
        print(*select_files(REPOSITORY_DIRECTORY, area, costs, list_changed_files()), sep="\n")
    except ValueError as error:
        parser.error(str(error))


if __name__ == "__main__":
    main()
