"""Records where one machine's time goes, while its nodes take traffic.

Invariant: it only looks. A node that is dead or silent leaves a gap in the record, and stops nothing.
"""

import collections
import concurrent.futures
import contextlib
import dataclasses
import os
import pathlib
import random
import socket
import subprocess
import tempfile
import time
import urllib.request
from collections.abc import Callable, Iterator
from typing import TypedDict

Figures = dict[str, float]

CORE_STATES = ["user", "nice", "system", "idle", "iowait", "irq", "softirq", "steal"]
PINGS_A_SECOND = 20
PROFILE_SECONDS = 5


class Step(TypedDict):
    seconds: float
    cores: int
    # What was counted during the step, for each second. Empty if a node died or was silent.
    rates: Figures
    # Every figure at its end.
    levels: Figures
    round_trips_ms: list[float]
    # Samples by "thread|function", if they were asked for.
    profile: dict[str, int]


class Record(TypedDict):
    steps: list[Step]
    # Seconds from the start of the traffic until the mirrors first lacked nothing.
    mirrors_filled: float | None


@dataclasses.dataclass
class Machine:
    processes: Callable[[], list[int]]
    # The HTTP addresses of its own nodes, and of one node on each other machine.
    nodes: list[str]
    others: list[str]


def scrape(address: str) -> Figures:
    """A node's metrics, by name and labels."""
    with urllib.request.urlopen(f"http://{address}/metrics", timeout=30) as reply:
        lines = reply.read().decode().splitlines()
    pairs = (line.rsplit(" ", 1) for line in lines if line and not line.startswith("#"))
    return {name.removeprefix("tributary_"): float(value) for name, value in pairs}


def core_times(cores: set[int]) -> Iterator[tuple[str, float]]:
    for line in pathlib.Path("/proc/stat").read_text().splitlines():
        name, *ticks = line.split()
        if name in {f"cpu{core}" for core in cores}:
            for state, count in zip(CORE_STATES, ticks):
                yield f"cores.{state}", int(count) / os.sysconf("SC_CLK_TCK")


def thread_times(process: int) -> Iterator[tuple[str, float]]:
    for thread in pathlib.Path(f"/proc/{process}/task").iterdir():
        with contextlib.suppress(OSError):
            name = (thread / "comm").read_text().strip().rstrip("0123456789-")
            ran, queued, _ = (thread / "schedstat").read_text().split()
            yield from [(f"ran.{name}", int(ran) / 1e9), (f"queued.{name}", int(queued) / 1e9)]


def look(machine: Machine) -> Figures:
    """Sums over the machine's nodes, and over the cores that they may use. Empty if one is silent."""
    sums: Figures = collections.defaultdict(float)
    try:
        processes = machine.processes()
        cores = {core for process in processes for core in os.sched_getaffinity(process)}
        parts = [scrape(node).items() for node in machine.nodes]
        for part in [*parts, core_times(cores), *map(thread_times, processes)]:
            for name, value in part:
                sums[name] += value
    except OSError:
        return {}
    return {**sums, "cores": len(cores), "processes": sum(processes), "time": time.monotonic()}


def rates(before: Figures, after: Figures) -> Figures:
    if not before or before["processes"] != after.get("processes"):
        return {}
    changes = ((name, value - before.get(name, 0)) for name, value in after.items())
    return {name: change / (after["time"] - before["time"]) for name, change in changes if change}


def ping(others: list[str], end: float) -> list[float]:
    """Times TCP handshakes, which the other machine's kernel answers without its node."""
    names = (it.rpartition(":") for it in others)
    places = [socket.getaddrinfo(host, port, type=socket.SOCK_STREAM)[0] for host, _, port in names]
    times = []
    while places and time.time() < end - 1 / PINGS_A_SECOND:
        family, kind, _, _, address = random.choice(places)
        with contextlib.suppress(OSError), socket.socket(family, kind) as connection:
            connection.settimeout(min(1, max(end - time.time(), 0.001)))
            began = time.perf_counter()
            connection.connect(address)
            times.append(round((time.perf_counter() - began) * 1000, 3))
        time.sleep(1 / PINGS_A_SECOND)
    return times


def profile(machine: Machine, end: float, data: pathlib.Path) -> None:
    """Samples the nodes during the last seconds of a step."""
    wait_until(end - PROFILE_SECONDS)
    processes = ",".join(map(str, machine.processes()))
    command = ["perf", "record", "-q", "-e", "cpu-clock", "-F", "499", "-p", processes, "-o", str(data)]
    subprocess.run([*command, "--", "sleep", str(max(end - time.time(), 0))], check=False)


def samples(data: pathlib.Path) -> dict[str, int]:
    command = ["perf", "report", "-i", str(data), "--stdio", "-n", "-t", "\t", "--sort", "comm,sym"]
    report = subprocess.run([*command, "-w", "20,12,20,300"], capture_output=True, text=True, check=False)
    counts: collections.Counter[str] = collections.Counter()
    for line in report.stdout.splitlines():
        if line.strip() and not line.startswith("#"):
            _, count, thread, function = (it.strip() for it in line.split("\t")[:4])
            counts[f"{thread}|{function}"] += int(count)
    return counts


def mirrors_filled(machine: Machine, start: float, end: float) -> float | None:
    """A node decides what to mirror as traffic comes, so it is the end of the first spell with blocks missing."""
    lacked = False
    while time.time() < end:
        with contextlib.suppress(OSError):
            lacks = any(scrape(node).get("mirror_missing_blocks") for node in machine.nodes)
            if lacked and not lacks:
                return time.time() - start
            lacked = lacks
        time.sleep(1)
    return None if lacked else 0


def wait_until(moment: float) -> None:
    time.sleep(max(moment - time.time(), 0))


def record(machine: Machine, start: float, lengths: list[int], profiled: bool) -> Record:
    """Returns once the steps, of so many seconds from the Unix time `start`, are over."""
    steps: list[Step] = []
    wait_until(start)
    with concurrent.futures.ThreadPoolExecutor() as pool, tempfile.TemporaryDirectory() as scratch:
        filled = pool.submit(mirrors_filled, machine, start, start + sum(lengths))
        files = [pathlib.Path(scratch, str(step)) for step in range(len(lengths))]
        end, before = start, look(machine)
        for seconds, data in zip(lengths, files):
            end += seconds
            sampling = [pool.submit(profile, machine, end, data)] if profiled else []
            pings = ping(machine.others, end)
            wait_until(end)
            after = look(machine)
            levels = {name: value for name, value in after.items() if "_bucket" not in name}
            cores, counted = int(after.get("cores", 0)), rates(before, after)
            steps.append(
                Step(seconds=seconds, cores=cores, rates=counted, levels=levels, round_trips_ms=pings, profile={})
            )
            before = after
            for it in sampling:
                it.result()
        # Reading a profile takes a core for seconds, so it waits for the end of the traffic.
        for step, data in zip(steps, files if profiled else []):
            step["profile"] = samples(data)
        return Record(steps=steps, mirrors_filled=filled.result())
