"""Plans and runs a round: the programs of one seed, in several schemas at once."""

import itertools
import random
import threading
import traceback
import uuid
from collections import Counter
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing, contextmanager
from dataclasses import dataclass, field
from functools import cache

import psycopg
from psycopg.conninfo import make_conninfo

from harness.stock_postgres import run_stock_postgres
from programs.checker import SEARCH_TIMEOUT_SECONDS, Outcome, check_history
from programs.generator import generate_program
from programs.model import Fault, History, Program, render_sql
from programs.recorder import Recorder
from programs.replay import Replay
from programs.report import format_history
from programs.schema import ROLE, format_schema_creation, generate_schema
from programs.statements import Chooser
from programs.targets import COMPUTE_COUNT, Target
from programs.wire import Connection, RequestError

LANE_COUNT = 12
PROGRAMS_PER_LANE = 12
FAULT_WEIGHTS = {"": 45, "stall": 25, "restart": 18, "pause": 9, "evict": 3}


@dataclass
class Lane:
    """A schema, and the programs that run in it one after another."""

    name: str
    schema_sql: str
    programs: list[Program]
    settings: dict[str, str]
    histories: list[History] = field(default_factory=list)
    # An error outside the histories, such as a timeout.
    failure: str = ""


@dataclass
class Round:
    seed: int
    lanes: list[Lane]
    has_ddl: bool
    fault: Fault | None


@dataclass
class Results:
    # The histories by outcome, and the errors in them by SQLSTATE.
    counts: Counter[str] = field(default_factory=Counter)
    # By "seed-lane-program".
    reports: dict[str, str] = field(default_factory=dict)


def plan_settings(generator: random.Random, fast_path_settings: list[str]) -> dict[str, str]:
    settings = {
        "enable_seqscan": generator.choice(("on", "off", "off")),
        "plan_cache_mode": generator.choice(("auto", "force_generic_plan")),
    }
    off_probability = generator.choice((0, 0, 0, 0, 0.3, 0.3, 1))
    return settings | {name: "off" if generator.random() < off_probability else "on" for name in fast_path_settings}


def plan_fault(generator: random.Random) -> Fault | None:
    (action,) = generator.choices(list(FAULT_WEIGHTS), list(FAULT_WEIGHTS.values()))
    if action not in ("restart", "pause"):
        return Fault(action) if action else None
    role = generator.choice(("compute", "compute", "compute", "compute", "pageserver", "log"))
    return Fault(action, f"{role}-{generator.randrange(3)}", generator.choice((0, 5)) if action == "pause" else 0)


def plan_round(seed: int, fast_path_settings: list[str], lane_count: int = LANE_COUNT) -> Round:
    generator = random.Random(seed)
    fault = plan_fault(generator)
    has_slow_fault = fault is not None and fault.action != "stall"
    has_ddl = generator.random() < (0.7 if has_slow_fault else 0.2)
    program_count = 1 if has_ddl or has_slow_fault else PROGRAMS_PER_LANE
    node_indexes = list(range(COMPUTE_COUNT))
    node_indexes += [index for index in node_indexes if fault and fault.node_name == f"compute-{index}"]
    lanes = []
    for name in (f"{seed}-{index}" for index in range(lane_count)):
        programs = [
            generate_program(f"{name}-{index}", f"routine_{index}", node_indexes, has_ddl, fault)
            for index in range(program_count)
        ]
        settings = plan_settings(random.Random(f"{name} settings"), fast_path_settings)
        lanes.append(Lane(name, generate_schema(Chooser(name)), programs, settings))
    return Round(seed, lanes, has_ddl, fault)


def create_recorder(
    target: Target, lane: Lane, schema: str, barrier: threading.Barrier, fault: Fault | None
) -> Recorder:
    options = " ".join(f"-c {name}={value}" for name, value in ({"search_path": schema} | lane.settings).items())
    urls = [
        make_conninfo(url, options=options, application_name=f"compute-{index}")
        for index, url in enumerate(target.urls)
    ]
    recorder = Recorder(urls, barrier.wait, fault.timeout_seconds if fault else 0)
    routines = dict.fromkeys(routine for program in lane.programs for routine in program.routines)
    recorder.run_setup(render_sql(";".join([format_schema_creation(schema, lane.schema_sql), *routines]), False))
    return recorder


def record_lane(plan: Round, lane: Lane, recorder: Recorder, barrier: threading.Barrier) -> None:
    has_node_fault = plan.fault is not None and plan.fault.is_node_fault()
    with closing(recorder):
        for program in lane.programs:
            try:
                connections = recorder.record_program(program)
                for connection in connections:
                    is_faulty = plan.fault and plan.fault.node_name == f"compute-{connection.session.node_index}"
                    if not is_faulty and connection.operations[-1].reply is None:
                        raise ConnectionResetError(f"lost a healthy node: {connection.operations[-1].error_text}")
            except threading.BrokenBarrierError:
                return
            except (OSError, RequestError, psycopg.OperationalError):
                barrier.abort()
                lane.failure = (
                    f"{format_history(lane.schema_sql, program, recorder.histories)}\n{traceback.format_exc()}"
                )
                return
            allows_failure = plan.has_ddl or has_node_fault
            lane.histories.append(History(connections, allows_failure, has_node_fault))


def record_round(target: Target, plan: Round) -> None:
    fault_actions = itertools.cycle((target.start_fault, target.end_fault))

    def run_fault_action() -> None:
        assert plan.fault
        next(fault_actions)(plan.fault)

    barrier = threading.Barrier(len(plan.lanes), run_fault_action)
    recorders = [
        create_recorder(target, lane, f"lane_{index}", barrier, plan.fault) for index, lane in enumerate(plan.lanes)
    ]
    with ThreadPoolExecutor(len(recorders)) as pool:
        list(pool.map(lambda lane, recorder: record_lane(plan, lane, recorder, barrier), plan.lanes, recorders))


@contextmanager
def run_reference_server() -> Iterator[str]:
    """Yields the URL of a stock server for replaying histories."""
    with run_stock_postgres("autovacuum=off", "log_min_messages=fatal") as url:
        with closing(Connection(url)) as connection:
            connection.run_query(f"CREATE ROLE {ROLE}")
        yield url


@cache
def get_replay(reference_url: str) -> Replay:
    return Replay(reference_url, f"replay_{uuid.uuid4().hex}")


def check_lane(
    reference_url: str, lane: Lane, fault: Fault | None, timeout_seconds: float = SEARCH_TIMEOUT_SECONDS
) -> Results:
    results = Results()
    header = f"Settings: {lane.settings}\nFault: {fault}"
    for index, (program, history) in enumerate(zip(lane.programs, lane.histories, strict=False)):
        outcome, mismatch = check_history(get_replay(reference_url), lane.schema_sql, program, history, timeout_seconds)
        results.counts[outcome.name.lower()] += 1
        replies = (operation.reply or [] for connection in history.connections for operation in connection.operations)
        results.counts.update(message[2:7] for reply in replies for message in reply if message[0] == "E")
        if outcome != Outcome.VALID:
            text = format_history(lane.schema_sql, program, history.connections)
            results.reports[f"{lane.name}-{index}"] = (
                f"{header}\n{text}\n{outcome.name}. In the closest schedule, {mismatch}"
            )
    if lane.failure:
        results.counts["failed"] += 1
        results.reports[f"{lane.name}-{len(lane.histories)}"] = f"{header}\n{lane.failure}"
    return results
