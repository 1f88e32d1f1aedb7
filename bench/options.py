"""The command-line arguments that describe a load."""

import argparse

from harness import workload
from harness.workload import LoadOptions


def add_load_arguments(parser: argparse.ArgumentParser) -> None:
    load = parser.add_argument_group("load")
    load.add_argument("--mix", choices=workload.MIXES, default="standard", help="the transactions to run")
    load.add_argument("--form", choices=workload.FORMS, default="function", help="one call, or separate statements")
    load.add_argument("--orders", type=int, default=1_000_000, help="orders in the history")
    load.add_argument("--customers", type=int, help="customers in a history that `load-history` loaded")
    load.add_argument("--clients", type=int, default=128, help="connections, over all compute nodes")
    load.add_argument("--rate", type=int, help="transactions per second to offer, open-loop; closed-loop if absent")
    load.add_argument("--duration", type=int, default=30, help="seconds per run")


def build_load_options(arguments: argparse.Namespace) -> LoadOptions:
    return LoadOptions(
        arguments.orders,
        arguments.duration,
        arguments.mix,
        arguments.form,
        arguments.clients,
        arguments.rate,
        customer_count=arguments.customers,
    )
