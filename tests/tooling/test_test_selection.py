"""The order of a parallel run, its record of costs, and the selection of `cargo xtask test --quick`."""

import itertools
import subprocess
import sys

import pytest

from harness import REPOSITORY_DIRECTORY
from harness.costs import Cost, read_costs, write_costs
from harness.scheduling import MAX_GROUP_SECONDS, TimedFile, plan_groups
from xtask.quick_tests import select_files


def create_file(name, test_count, test_seconds, shares_fixture=False):
    return TimedFile(name, [(name, index) for index in range(test_count)], test_count * test_seconds, shares_fixture)


def test_long_tests_are_spread_over_the_run_and_absent_from_its_end():
    groups = plan_groups([create_file("long", 10, 100), create_file("short", 900, 10)], worker_count=10)
    indexes = [index for index, [(name, _)] in enumerate(groups) if name == "long"]
    assert all(later - earlier > 50 for earlier, later in itertools.pairwise(indexes))
    assert indexes[-1] < 700


def test_timing_file_comes_last():
    files = [TimedFile("timing", ["a", "b"], 2, False, needs_idle_cores=True), create_file("other", 50, 1)]
    assert plan_groups(files, worker_count=2)[-2:] == [["a"], ["b"]]


def test_file_with_a_shared_fixture_is_split_only_if_it_is_long():
    short_file, long_file = create_file("short", 7, 1, True), create_file("long", 5, MAX_GROUP_SECONDS / 3, True)
    groups = plan_groups([short_file, long_file], worker_count=1)
    assert sorted(groups) == [long_file.tests[:2], long_file.tests[2:], short_file.tests]


@pytest.mark.parametrize("worker_count", [1, 3, 200])
def test_plan_has_every_test_once(worker_count):
    files = [create_file(f"{index:02}", 1 + index**2 % 17, index % 5 * 300, index % 2 == 0) for index in range(20)]
    groups = plan_groups(files, worker_count)
    assert all(groups)
    assert sorted(itertools.chain(*groups)) == [test for file in files for test in file.tests]


def test_costs_are_read_as_written(tmp_path):
    costs = {"tests/test_a.py": Cost(3, 5, 1), "tests/test_b.py": Cost(0, 0, 0)}
    write_costs(tmp_path / "target/costs.csv", costs)
    assert read_costs(tmp_path / "target/costs.csv") == costs


def test_subreaper_adopts_orphans_and_returns_the_exit_status():
    script = """
        orphan_pid=$(sleep 600 >/dev/null & echo $!)
        read -r _ _ _ parent_pid _ </proc/$orphan_pid/stat
        kill $orphan_pid
        [ $parent_pid = $PPID ] && exit 7
    """
    command = [sys.executable, "-I", REPOSITORY_DIRECTORY / "tests/harness/subreaper.py", "/bin/bash", "-c", script]
    assert subprocess.run(command).returncode == 7


def test_quick_selection_has_the_core_the_changes_and_the_cheap_files_of_the_area(tmp_path):
    selected = ["ddl/test_changed", "histories/test_core", "log/regressions/test_new", "log/test_cheap"]
    for name in [*selected, "ddl/test_other", "log/test_costly", "log/helpers"]:
        (tmp_path / "tests" / name).parent.mkdir(parents=True, exist_ok=True)
        (tmp_path / f"tests/{name}.py").touch()
    costs = {"tests/log/test_cheap.py": Cost(cpu_seconds=34), "tests/log/test_costly.py": Cost(cpu_seconds=35)}
    changed_names = ["tests/ddl/test_changed.py", "tests/ddl/test_deleted.py", "tests/log/helpers.py"]
    assert select_files(tmp_path, "log", costs, changed_names) == [f"tests/{name}.py" for name in selected]
    with pytest.raises(ValueError, match="tests/logs has no tests; expected one of ddl, histories, log"):
        select_files(tmp_path, "logs", costs, [])
