"""The computed history is valid storage, equals its second generator, and carries a load at full size."""

import dataclasses
import tempfile
from contextlib import ExitStack
from pathlib import Path

import pyarrow.fs
import pytest

from bench.computed import setup
from bench.computed.checks import StateChecker
from bench.computed.generator import Parameters, open_generator
from bench.computed.ledger import check_ledger
from bench.histories import REPORT_NUMBERS, open_history
from bench.measurement import measure_cluster
from harness import wait_until, workload
from harness.cluster import CommandError
from harness.engines import ENGINES
from harness.workload import LoadOptions

TOPOLOGY = {"log_nodes": 1, "page_servers": 1, "computes": 1}


@pytest.fixture
def start_proxied_cluster():
    # Under root, PostgreSQL's user must reach the directory.
    with tempfile.TemporaryDirectory(prefix="waterline-") as directory, ExitStack() as stack:
        yield lambda settings, **options: stack.enter_context(
            setup.create_cluster(Path(directory), settings, **TOPOLOGY, **options)
        )


def run_load(history, mix: str, form: str = "function") -> None:
    parameters = history.parameters
    options = LoadOptions(parameters.order_count, 1, mix, form, 4, 200, customer_count=parameters.customer_count)
    measure_cluster(history, options, analyst_count=0)


def test_small_history_equals_the_generator(start_proxied_cluster) -> None:
    # Each table gets several files of several row groups.
    cluster = start_proxied_cluster(
        {"settings.target_file_size": "2MiB", "settings.resident_tables": ["customers"]}, compactors=0, object_stores=2
    )
    with pytest.raises(CommandError, match="divides both customer_count 1009"):
        setup.attach_history(cluster, Parameters(80_000, 1009, True))
    parameters = Parameters(80_000, 4000, is_aged=True)
    setup.attach_history(cluster, parameters)
    assert setup.wait_for_resident_tables(cluster) == 1
    cluster.run_command("verify")
    history = open_history(cluster)
    for mix, form in [("standard", "function"), ("returns", "interactive"), ("flash-sale", "function")]:
        run_load(history, mix, form)
    cluster.tier()
    with open_generator(parameters) as generator:
        checker = StateChecker(cluster, parameters, generator)
        checker.check_rows()
        assert check_ledger(generator, history.client_logs) > 0
        checker.check_ranged_reports(ENGINES)
        checker.check_whole_reports(ENGINES, REPORT_NUMBERS)
        with pytest.raises(AssertionError, match="acknowledged orders are missing"):
            check_ledger(generator, [dataclasses.replace(history.client_logs[0], seed=1)])
    for engine in ENGINES:
        workload.check_invariants(cluster, engine)
    check_listing(cluster)

    # Compaction reads computed files and replaces them with real ones.
    cluster.start(compactors=1)
    cluster.run_command("tier", "--compact")
    wait_until(cluster.count_compactions)
    cluster.run_command("verify")
    with open_generator(parameters) as generator:
        checker = StateChecker(cluster, parameters, generator)
        checker.check_rows()
        checker.check_whole_reports(["query-server"], REPORT_NUMBERS)
    cluster.query("UPDATE orders SET tax_amount = 0 WHERE order_id = 80000")
    with pytest.raises(AssertionError, match="old orders are unexpected"):
        history.check_final_state()


def check_listing(cluster) -> None:
    store = cluster.get_config()["object_store"]
    filesystem = pyarrow.fs.S3FileSystem(
        access_key=store["read_write"]["access_key_id"],
        secret_key=store["read_write"]["secret_access_key"],
        endpoint_override=store["endpoint"],
        region=store["region"],
    )
    selector = pyarrow.fs.FileSelector(f"{store['bucket']}/tables", recursive=True)
    sizes = [entry.size for entry in filesystem.get_file_info(selector) if entry.is_file and "5ca1e000" in entry.path]
    tables = setup.send_proxy_request(cluster)["tables"].values()
    assert len(sizes) == sum(table["file_count"] for table in tables)
    assert sum(sizes) == sum(table["stored_bytes"] for table in tables)
    children = filesystem.get_file_info(pyarrow.fs.FileSelector(f"{store['bucket']}/tables"))
    assert not any(entry.is_file for entry in children)
    assert len({entry.path for entry in children}) == len(children) >= len(tables)


def test_load_on_48_billion_orders(start_proxied_cluster) -> None:
    cluster = start_proxied_cluster({})
    setup.attach_history(cluster, Parameters(48_000_000_000, 500_000_000, is_aged=True))
    history = open_history(cluster)
    run_load(history, "returns")
    history.check_final_state()
    [(plans,)] = cluster.query("EXPLAIN (FORMAT json) SELECT * FROM order_lines WHERE order_id = 40000000000")
    assert plans[0]["Plan"]["Plan Rows"] == 3
