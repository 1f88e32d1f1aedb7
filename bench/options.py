"""The command-line arguments that describe a load."""

import argparse
import dataclasses

from bench.histories import REPORT_NUMBERS, ComputedHistory, History
from harness import workload
from harness.workload import LoadOptions


def add_load_arguments(parser: argparse.ArgumentParser) -> None:
    load = parser.add_argument_group("load")
    load.add_argument("--mix", choices=workload.MIXES, default="standard", help="the transactions to run")
    load.add_argument("--form", choices=workload.FORMS, default="function", help="one call, or separate statements")
    load.add_argument("--orders", type=int, default=1_000_000, help="orders in the history")
    load.add_argument("--clients", type=int, default=128, help="connections, over all compute nodes")
    load.add_argument("--rate", type=int, help="transactions per second to offer, open-loop; closed-loop if absent")
    load.add_argument("--duration", type=int, default=30, help="seconds per run")


def add_report_argument(parser: argparse.ArgumentParser) -> None:
    parser.add_argument(
        "--whole-reports",
        type=int,
        nargs="+",
        choices=REPORT_NUMBERS,
        default=(),
        help="on a large computed history, the reports that analysts and the final check run on all orders",
    )


def build_load_options(arguments: argparse.Namespace, history: History) -> LoadOptions:
    """A computed history has its own numbers of orders and customers."""
    options = LoadOptions(
        arguments.orders, arguments.duration, arguments.mix, arguments.form, arguments.clients, arguments.rate
    )
    if not isinstance(history, ComputedHistory):
        return options
    parameters = history.parameters
    return dataclasses.replace(
        options,
        order_count=parameters.order_count,
        customer_count=parameters.customer_count,
        history_label=parameters.format_label(),
    )
