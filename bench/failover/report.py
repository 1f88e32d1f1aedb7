"""Summarizes what the clients saw, and compares it with the limits."""

import argparse
import json
from collections import Counter, defaultdict
from itertools import pairwise
from typing import Any

from bench.failover.operation import (
    Operation,
)

MIN_STALL_SECONDS = 0.1
WINDOW_SECONDS = 0.5


def summarize_operations(operations: list[Operation], times: list[float], slow_seconds: float) -> dict[str, Any]:
    """`times` has the start of the measurement, the injection, the repair and the end of the arrivals."""
    _, fault_time, _, end_time = times
    commit_times = sorted(
        operation.end_time for operation in operations if not operation.error and operation.kind != "read"
    )
    phases: dict[str, dict[str, Any]] = {}
    for name, (start, end) in zip(("before", "during", "after"), pairwise(times), strict=True):
        latencies = sorted(
            operation.get_latency()
            for operation in operations
            if start <= operation.arrival_time < end and operation.kind != "cold_refund"
        )
        rate = sum(start <= commit_time < end for commit_time in commit_times) / (end - start)
        phases[name] = {"seconds": round(end - start, 1), "commits_per_second": round(rate)}
        phases[name]["throughput_ratio"] = round(rate / max(1, phases["before"]["commits_per_second"]), 2)
        for label, fraction in (("p50_ms", 0.5), ("p99_ms", 0.99), ("max_ms", 1)):
            phases[name][label] = round(1000 * latencies[int(fraction * (len(latencies) - 1))], 1) if latencies else 0
    boundaries = [
        fault_time,
        *(commit_time for commit_time in commit_times if fault_time < commit_time < end_time),
        end_time,
    ]
    gaps = [later - earlier for earlier, later in pairwise(boundaries)]
    windows = defaultdict(list)
    for operation in operations:
        if operation.arrival_time >= fault_time and operation.kind != "cold_refund":
            is_degraded = bool(operation.error) or operation.get_latency() > slow_seconds
            windows[int((operation.arrival_time - fault_time) / WINDOW_SECONDS)].append(is_degraded)
    failures = [operation for operation in operations if operation.error and operation.end_time >= fault_time]
    commit_counts = Counter(int(commit_time - fault_time) for commit_time in boundaries[1:-1])
    return {
        "stall_seconds": round(sum(gap for gap in gaps if gap > MIN_STALL_SECONDS), 2),
        "longest_stall_seconds": round(max(gaps), 2),
        "degraded_seconds": WINDOW_SECONDS * sum(sum(flags) > 0.05 * len(flags) for flags in windows.values()),
        "errors": Counter(operation.error for operation in failures),
        "errors_by_kind": Counter(f"{operation.error} {operation.kind}" for operation in failures),
        "error_messages": {operation.error: operation.message[:200] for operation in failures if operation.message},
        "errors_before_fault": sum(bool(operation.error) for operation in operations) - len(failures),
        "operation_count": len(operations),
        "phases": phases,
        "commits_by_second": [commit_counts[second] for second in range(int(end_time - fault_time))],
    }


def list_exceeded_limits(report: dict[str, Any], options: argparse.Namespace) -> list[str]:
    during = report["phases"]["during"]
    error_count = sum(count for error, count in report["errors"].items() if error not in options.allow_errors)
    measures = (
        ("stall seconds", report["stall_seconds"], options.max_stall_seconds),
        ("degraded seconds", report["degraded_seconds"], options.max_degraded_seconds),
        ("errors", error_count, options.max_errors),
        ("p99 ms", during["p99_ms"], options.max_p99_ms),
        ("latency ms", during["max_ms"], options.max_latency_ms),
    )
    messages = [f"{name}: {value} > {limit}" for name, value, limit in measures if limit is not None and value > limit]
    if during["throughput_ratio"] < options.min_throughput_ratio:
        messages.append(f"throughput ratio: {during['throughput_ratio']} < {options.min_throughput_ratio}")
    return messages


def print_report(report: dict[str, Any]) -> None:
    for name, phase in report["phases"].items():
        print(
            f"{name:7}{phase['seconds']:6} s {phase['commits_per_second']:7} commits/s"
            f" ({phase['throughput_ratio']:.2f})"
            f"  p50 {phase['p50_ms']} ms  p99 {phase['p99_ms']} ms  max {phase['max_ms']} ms"
        )
    for key in ("commits_by_second", "errors_by_kind", "error_messages", "errors_before_fault", "analytics", "details"):
        if report[key]:
            print(f"{key}: {json.dumps(report[key])}")
    for message in (*report["violations"], *report["exceeded_limits"]):
        print(message)
    print(
        f"{report['result']} {report['fault']}: stall {report['stall_seconds']} s "
        f"(longest {report['longest_stall_seconds']}), "
        f"degraded {report['degraded_seconds']} s, errors {json.dumps(report['errors'])}, "
        f"throughput {report['phases']['during']['throughput_ratio']:.2f}, {report['violation_count']} violations"
    )
