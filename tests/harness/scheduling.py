"""Groups and orders the tests for xdist's `--dist=loadgroup --no-loadscope-reorder`, which hands out groups in order.

Each file's groups are spread evenly over the run, so that tests that take several cores do not all run at once. The
longer a group, the earlier its range ends, so that the workers finish together. Files marked `timing` come last,
when the long tests have ended and workers are falling idle.
"""

import itertools
import math
import zlib
from collections import defaultdict
from collections.abc import Sequence
from dataclasses import dataclass
from typing import Generic, TypeVar

import pytest

from harness.costs import EXPECTED_COSTS_PATH, get_file_name, read_costs

# For a file that `EXPECTED_COSTS_PATH` lacks, inside a directory `regressions` and elsewhere.
DEFAULT_REGRESSION_SECONDS = 15
DEFAULT_FILE_SECONDS = 120
# A longer file is split although each part repeats its shared fixtures.
MAX_GROUP_SECONDS = 600
# A group starts at least this many times its duration before the end of the run. Tests of a file differ in duration.
END_MARGIN_FACTOR = 3
Test = TypeVar("Test")


@dataclass
class TimedFile(Generic[Test]):
    name: str
    tests: list[Test]
    wall_seconds: float
    shares_fixture: bool
    needs_idle_cores: bool = False

    def split_tests(self) -> list[list[Test]]:
        test_count = len(self.tests)
        part_count = math.ceil(self.wall_seconds / MAX_GROUP_SECONDS) if self.shares_fixture else test_count
        part_count = min(max(part_count, 1), test_count)
        bounds = [index * test_count // part_count for index in range(part_count + 1)]
        return [self.tests[start:end] for start, end in itertools.pairwise(bounds)]


def plan_groups(files: Sequence[TimedFile[Test]], worker_count: int) -> list[list[Test]]:
    run_seconds = sum(file.wall_seconds for file in files) / worker_count
    timed_groups = []
    for file in files:
        groups = file.split_tests()
        range_seconds = run_seconds - END_MARGIN_FACTOR * file.wall_seconds / len(groups)
        # Every worker must compute the same order.
        offset = zlib.crc32(file.name.encode()) / 2**32
        for index, group in enumerate(groups):
            start_seconds = range_seconds * (index + offset) / len(groups) if range_seconds > 0 else range_seconds
            timed_groups.append((math.inf if file.needs_idle_cores else start_seconds, group))
    return [group for _, group in sorted(timed_groups, key=lambda timed_group: timed_group[0])]


def may_share_fixture(item: pytest.Item) -> bool:
    """A test with the parameter `request` can ask for any fixture."""
    assert isinstance(item, pytest.Function)
    definitions = itertools.chain(*item._fixtureinfo.name2fixturedefs.values())
    return "request" in item._fixtureinfo.argnames or any(entry.scope in ("module", "class") for entry in definitions)


def schedule_items(items: list[pytest.Item], worker_count: int) -> None:
    costs, items_by_file = read_costs(EXPECTED_COSTS_PATH), defaultdict(list)
    for item in items:
        items_by_file[get_file_name(item.nodeid)].append(item)
    files = []
    for name, tests in items_by_file.items():
        default_seconds = DEFAULT_REGRESSION_SECONDS if "/regressions/" in name else DEFAULT_FILE_SECONDS
        wall_seconds = costs[name].wall_seconds if name in costs else default_seconds
        needs_idle_cores = any(test.get_closest_marker("timing") for test in tests)
        files.append(TimedFile(name, tests, wall_seconds, any(map(may_share_fixture, tests)), needs_idle_cores))
    items.clear()
    for index, group in enumerate(plan_groups(files, worker_count)):
        for item in group:
            item.add_marker(pytest.mark.xdist_group(str(index)))
        items += group
