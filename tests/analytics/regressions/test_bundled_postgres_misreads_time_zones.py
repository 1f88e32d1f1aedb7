"""A compute node must give the local times of the IANA database that its installation ships."""

from datetime import datetime, timedelta
from importlib import resources
from zoneinfo import ZoneInfo

import pytest

from harness import Cluster

# None of these zones had daylight saving time then, although each has it today.
LOCAL_TIMES = [
    ("Europe/Vilnius", "2001-07-01 12:00Z", "2001-07-01 14:00:00"),
    ("Europe/Riga", "2000-07-01 12:00Z", "2000-07-01 14:00:00"),
    ("Pacific/Norfolk", "2017-01-01 12:00Z", "2017-01-01 23:00:00"),
]
# From 1890 to 2050, every 23 days and 7 hours.
SECONDS = range(-2_524_521_600, 2_524_608_000, 2_012_400)
ZONES_PER_QUERY = 100


def format_query(zone: str, instant: str) -> str:
    return f"SELECT (timestamptz '{instant}' AT TIME ZONE '{zone}')::text"


@pytest.mark.parametrize(("zone", "instant", "expected"), LOCAL_TIMES)
def test_compute_node_gives_local_time(shared_cluster: Cluster, zone: str, instant: str, expected: str) -> None:
    assert shared_cluster.query(format_query(zone, instant)) == [(expected,)]


@pytest.mark.parametrize(("zone", "instant", "expected"), LOCAL_TIMES)
def test_query_server_control(shared_cluster: Cluster, zone: str, instant: str, expected: str) -> None:
    assert shared_cluster.query(format_query(zone, instant), "query-server") == [(expected,)]


def load_zone(name: str) -> ZoneInfo:
    """Reads the package `tzdata`, whatever zone files the machine has."""
    with resources.files("tzdata.zoneinfo").joinpath(name).open("rb") as file:
        return ZoneInfo.from_file(file)


@pytest.mark.parametrize("engine", ["postgres", "query-server"])
def test_every_zone_agrees_with_python(shared_cluster: Cluster, engine: str) -> None:
    shared_cluster.query(f"""CREATE TABLE IF NOT EXISTS instants AS
        SELECT seconds, to_timestamp(seconds) AS instant
        FROM generate_series({SECONDS.start}, {SECONDS.stop - 1}, {SECONDS.step}) AS seconds""")
    names = resources.files("tzdata").joinpath("zones").read_text().split()
    # An engine may take a name without a slash for an abbreviation. Each is an alias of a zone with a slash.
    names = [name for name in names if "/" in name]
    wrong_names = []
    for batch in (names[start : start + ZONES_PER_QUERY] for start in range(0, len(names), ZONES_PER_QUERY)):
        offsets = [f"(date_part('epoch', instant AT TIME ZONE '{name}') - seconds)::int" for name in batch]
        rows = shared_cluster.query(f"SELECT {', '.join(offsets)} FROM instants ORDER BY seconds", engine)
        for name, actual in zip(batch, zip(*rows, strict=True), strict=True):
            zone = load_zone(name)
            expected = [datetime.fromtimestamp(seconds, zone).utcoffset() for seconds in SECONDS]
            if [timedelta(seconds=offset) for offset in actual] != expected:
                wrong_names.append(name)
    assert wrong_names == []
