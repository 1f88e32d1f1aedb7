"""Times bare chains of TCP messages between machines: the network's own share of a transaction's latency.

Run it on every machine of --hosts, beside the load. Those with --route also send messages, and print their latencies.
"""

import argparse
import asyncio
import json
import random
import statistics
import time
from collections import defaultdict
from contextlib import suppress
from typing import Any

MESSAGE_BYTES = 200
ROUTE_HELP = (
    "the hops after this host, which must be the last, such as 'compute1|compute2 leader follower1&follower2 leader "
    "client'. A|B is one host at random, the same throughout a message. A&B sends to both, and the first continues"
)


class Relay:
    def __init__(self, hosts: list[str], port: int) -> None:
        self.port = port
        self.queues: dict[str, asyncio.Queue[bytes]] = {host: asyncio.Queue() for host in hosts}
        # The id and the number of remaining hops of each message received.
        self.received_messages: set[tuple[int, int]] = set()
        self.latencies_ms: dict[int, list[float]] = defaultdict(list)

    def forward_message(self, message: dict[str, Any]) -> None:
        if not message["hops"]:
            self.latencies_ms[message["route"]].append((time.monotonic() - message["time"]) * 1000)
            return
        hop, *remaining_hops = message["hops"]
        line = json.dumps({**message, "hops": remaining_hops}).ljust(MESSAGE_BYTES - 1) + "\n"
        for host in hop.split("&"):
            self.queues[host].put_nowait(line.encode())

    async def receive_messages(self, reader: asyncio.StreamReader, _writer: asyncio.StreamWriter) -> None:
        with suppress(ConnectionError, asyncio.CancelledError):
            async for line in reader:
                message = json.loads(line)
                if (key := (message["id"], len(message["hops"]))) not in self.received_messages:
                    self.received_messages.add(key)
                    self.forward_message(message)

    async def send_messages(self, host: str) -> None:
        line = await self.queues[host].get()
        _, writer = await asyncio.open_connection(host, self.port)
        while True:
            writer.write(line)
            await writer.drain()
            line = await self.queues[host].get()


async def generate_messages(relay: Relay, route_index: int, route: str, arguments: argparse.Namespace) -> None:
    await asyncio.sleep(arguments.start_time - time.time())
    while True:
        chosen_hosts = {hop: random.choice(hop.split("|")) for hop in route.split()}
        hops = [chosen_hosts[hop] for hop in route.split()]
        message_id = random.getrandbits(53)
        relay.forward_message({"id": message_id, "route": route_index, "time": time.monotonic(), "hops": hops})
        await asyncio.sleep(random.expovariate(arguments.rate))


async def measure_routes(arguments: argparse.Namespace) -> None:
    relay = Relay(arguments.hosts, arguments.port)
    await asyncio.start_server(relay.receive_messages, arguments.listen_host, arguments.port)
    generators = (generate_messages(relay, index, route, arguments) for index, route in enumerate(arguments.route))
    tasks = [asyncio.create_task(coroutine) for coroutine in (*map(relay.send_messages, arguments.hosts), *generators)]
    await asyncio.wait(tasks, timeout=arguments.start_time + arguments.duration - time.time())
    for index, route in enumerate(arguments.route):
        latencies_ms = relay.latencies_ms[index]
        percentiles = statistics.quantiles(latencies_ms, n=100)
        print(f"p50 {percentiles[49]:.1f} ms, p99 {percentiles[98]:.1f} ms of {len(latencies_ms)} messages: {route}")


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser("python -m bench.round_trips", description=__doc__)
    parser.add_argument("--hosts", nargs="+", required=True, help="the only machines that messages are sent to")
    parser.add_argument("--listen-host", required=True, help="the local address to listen on")
    parser.add_argument("--port", type=int, default=6560, help="the same on every machine")
    parser.add_argument("--start-time", type=int, required=True, help="in seconds since 1970")
    parser.add_argument("--duration", type=int, required=True, help="seconds")
    parser.add_argument("--rate", type=int, default=50, help="messages per second on each route")
    parser.add_argument("--route", action="append", default=[], help=ROUTE_HELP)
    return parser.parse_args()


asyncio.run(measure_routes(parse_arguments()))
