"""Runs one named fault on a new local Waterline cluster under open-loop load, and reports what the clients saw.

    cargo xtask bench-failover kill-page-server --max-stall-seconds 1 --max-errors 0
    cargo xtask bench-failover --list

The cluster has three zones. Zone N holds compute-N, log-N, pageserver-N, transcoder-N and metadata-N. Settings are the
defaults, except for memory budgets and those that a fault names. All load runs at READ COMMITTED and is never retried:
55% orders as one function call, 15% orders between BEGIN and COMMIT, 10% refunds (a fifth of them on evicted orders)
and 20% reads of a customer. One in 15 of the interactive orders holds its locks for 1 s before COMMIT, which does not
count as latency. A client whose connection closes connects to the next compute node.

Invariants: every acknowledged write is stored once, no refused write is stored, a read includes every order that was
acknowledged before it was sent, and totals agree in each query server snapshot and finally on each compute node.

Measures, from the injection to the end of the load:
  stall       the sum of the intervals over 0.1 s without any acknowledged commit, and the longest interval
  degraded    the half-second windows of arrival time in which over 5% of requests failed or took over --slow-ms
  errors      by SQLSTATE; `connection` is a lost connection, `unsent` a request that found no free connection in 10 s
  throughput  commits per second, relative to those before the fault
  latency     from the scheduled arrival, without the refunds of evicted orders

The exit status is 0, 1 after a violated invariant or an exceeded limit, or 2 if the run could not be completed.
The slow-disk faults need `cc`.
"""

import argparse
import contextlib
import json
import multiprocessing
import shutil
import signal
import sys
import tempfile
import time
import traceback
from pathlib import Path
from typing import Any

import psycopg

from bench.failover.catalog import build_faults
from bench.failover.invariants import check_invariants, record_analytics
from bench.failover.load import (
    run_load_process,
)
from bench.failover.processes import start_process
from bench.failover.report import (
    list_exceeded_limits,
    print_report,
    summarize_operations,
)
from bench.failover.run import Fault, Run
from bench.failover.setup import start_cluster
from bench.failover.zoned_cluster import (
    ZonedCluster,
)
from harness import CommandError, reserve_ports

WARM_UP_SECONDS = 4


def run_fault(run: Run, fault: Fault, stack: contextlib.ExitStack) -> dict[str, Any]:
    cluster, options = run.cluster, run.options
    start_cluster(run, fault, stack)
    started_event, stop_event = multiprocessing.Event(), multiprocessing.Event()
    receiver, sender = multiprocessing.Pipe(duplex=False)
    start_process(stack, run_load_process, cluster.list_postgres_urls(), options, started_event, stop_event, sender)
    sender.close()
    if not started_event.wait(60):
        raise CommandError(f"{options.connections} connections were not open after 60 s")
    with record_analytics(cluster) as analytics:
        time.sleep(WARM_UP_SECONDS)
        times = [time.monotonic()]
        time.sleep(options.before_seconds)
        if (leader := cluster.find_leader("log")) != "log-0":
            raise CommandError(f"{leader} replaced log-0 as the leader before the fault; the machine is too busy")
        times.append(time.monotonic())
        fault.inject(run)
        times.append(time.monotonic())
        time.sleep(options.after_seconds)
        times.append(time.monotonic())
        stop_event.set()
        operations = receiver.recv()
    try:
        cluster.wait_until_healthy()
        check_invariants(run, operations, analytics)
    except (CommandError, psycopg.Error) as error:
        run.violations.append(f"the cluster does not serve after the repair: {error}")
    return summarize_operations(operations, times, options.slow_ms / 1000) | {
        "analytics": {
            "query_count": len(analytics.snapshots),
            "failed_query_count": sum(totals is None for _, _, totals in analytics.snapshots),
            "longest_query_seconds": round(max((end - start for start, end, _ in analytics.snapshots), default=0), 1),
            "max_catalog_lag_seconds": round(analytics.max_lag_seconds, 1),
        }
    }


def parse_options(faults: dict[str, Fault]) -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("fault", nargs="?", choices=faults, metavar="FAULT")
    parser.add_argument("--list", action="store_true", help="describe the faults")
    parser.add_argument("--directory", help="the parent of the temporary cluster directory")
    parser.add_argument("--keep", action="store_true", help="keep that directory even without a violation")
    parser.add_argument("--json", action="store_true", help="print the report as one line of JSON")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--rate", type=float, default=1000, help="requests per second")
    parser.add_argument("--connections", type=int, default=192)
    parser.add_argument(
        "--hot-percent", type=float, default=0, help="the share of short orders and reads on one customer"
    )
    parser.add_argument("--before-seconds", type=float, default=6)
    parser.add_argument("--fault-seconds", type=float, default=15)
    parser.add_argument("--after-seconds", type=float, default=12)
    parser.add_argument("--delay-ms", type=int, default=100, help="of slow-network and slow-disk faults")
    parser.add_argument(
        "--slow-ms", type=float, default=80, help="the latency above which a request counts as degraded"
    )
    parser.add_argument("--object-store-latency-ms", type=int, default=20)
    parser.add_argument(
        "--set", action="append", default=[], metavar="SCOPE.KEY=VALUE", help="a setting of the cluster"
    )
    limits = parser.add_argument_group("limits; latency and throughput are those during the fault")
    limits.add_argument("--max-stall-seconds", type=float)
    limits.add_argument("--max-degraded-seconds", type=float)
    limits.add_argument("--max-errors", type=int)
    limits.add_argument("--allow-errors", nargs="+", default=[], metavar="SQLSTATE", help="not counted by --max-errors")
    limits.add_argument("--max-p99-ms", type=float)
    limits.add_argument("--max-latency-ms", type=float)
    limits.add_argument("--min-throughput-ratio", type=float, default=0)
    options = parser.parse_args()
    if not options.list and not options.fault:
        parser.error("FAULT or --list is required")
    return options


def main() -> int:
    faults = build_faults()
    options = parse_options(faults)
    if options.list:
        print("\n".join(f"{name:30}{fault.description}" for name, fault in faults.items()))
        return 0
    multiprocessing.set_start_method("fork")
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    directory = Path(tempfile.mkdtemp(prefix=f"{options.fault}-", dir=options.directory)).resolve()
    directory.chmod(0o755)
    run = Run(ZonedCluster(directory / "cluster"), options, multiprocessing.RawValue("d", 0))
    try:
        with contextlib.ExitStack() as stack:
            options.base_port = stack.enter_context(reserve_ports())
            report: dict[str, Any] = {"fault": options.fault, **run_fault(run, faults[options.fault], stack)}
    except Exception:
        traceback.print_exc()
        print(f"ERROR {options.fault}: the cluster's files are in {directory}", file=sys.stderr)
        return 2
    exceeded_limits = list_exceeded_limits(report, options)
    report |= {
        "details": run.details,
        "violations": run.violations[:10],
        "violation_count": len(run.violations),
        "exceeded_limits": exceeded_limits,
        "result": "FAIL" if run.violations or exceeded_limits else "PASS",
    }
    if run.violations or options.keep:
        print(f"the cluster's files are in {directory}", file=sys.stderr)
    else:
        shutil.rmtree(directory)
    if options.json:
        print(json.dumps(report))
    else:
        print_report(report)
    return int(report["result"] == "FAIL")


if __name__ == "__main__":
    sys.exit(main())
