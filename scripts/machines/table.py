"""Turns what the machines of one run recorded into the tables of where the time went, in Markdown.

Invariant: no machine is left out for being slow. One whose record has a gap is named as such.
"""

import collections
import dataclasses
import json
import math
import pathlib
import re
from collections.abc import Callable, Iterable, Iterator, Sequence
from typing import Any

from . import reports
from .record import Figures, Record, Step
from .reports import Report

Lines = Iterator[str]

# A sample belongs to the first class whose pattern its "thread|function" has.
CLASSES = {
    "polling, and the workers' loop": r"worker.*\|.*(host::workers|epoll|ep_poll|ep_send|ep_item|mio::|clock_gettime|vdso|read_tsc|sched_yield|pvclock)",
    "the kernel, on workers": r"worker.*\|\[k\]",
    "compacting and saving": r"^(rocksdb|saver|reclaimer)",
    "applying": r"^apply",
    "the log": r"^log",
    "leases and timers": r"^(punctual|pulse|overseer)",
    "mirrors": r"mirror::|client::nearby|client::lookup",
    "the store": r"rocksdb|tributary_store|LZ4",
    "maintaining results": r"view::(maintain|cells|parking|inbox)",
    "programs and operators": r"view::(dataflow|program)",
    "rendering and values": r"view::render|tributary_value|tributary_schema",
    "policy and serving": r"tributary_view",
    "the protocol": r"tributary_gateway|bytes::",
    "epochs and frames": r"tributary_epoch",
    "shards, Raft and peers": r"tributary_(shard|replica|host|query)|raft|postcard|serde",
    "allocating and copying": r"mi_|malloc|free|alloc::|memcpy|memmove|memset|memcmp|drop_in_place",
    "other": r"",
}
# How clients' reads were answered. These add up to all of them.
WAYS = ["hit", "filled", "fetched", "forwarded", "failed"]
# What else they caused.
FOR_EACH_READ = [
    "cache_hits_total",
    "cache_fills_total",
    "held_read_seconds_count",
    "shed_reads_total",
    "upqueries_total",
    "peer_messages_total",
    "peer_sent_bytes_total",
    "voter_question_seconds_count",
]
LAST_SHOWN = 4


@dataclasses.dataclass
class Run:
    """Each part is by host."""

    loads: dict[str, Figures]
    reports: dict[str, Report]
    records: dict[str, Record]

    @classmethod
    def read(cls, folders: list[pathlib.Path]) -> "Run":
        def part(suffix: str) -> dict[str, Any]:
            paths = sorted(path for folder in folders for path in folder.rglob(f"*{suffix}"))
            found = {path.name.removesuffix(suffix): json.loads(path.read_text()) for path in paths}
            if len(found) < len(paths):
                raise ValueError(f"these folders hold more than one run: two files end in {suffix} for one host")
            return found

        run = cls(part(".load.json"), part(".report.json"), part(".machine.json"))
        if not (run.reports and run.records):
            raise ValueError("these folders lack what `run --results DIR --dir DIR` writes")
        return run

    def steps(self, step: int) -> dict[str, Step]:
        """Of the machines whose nodes ran throughout it."""
        return {host: it["steps"][step] for host, it in self.records.items() if it["steps"][step]["rates"]}


def at(values: Iterable[float], share: float) -> float:
    """The least value that this share of them do not exceed."""
    ordered = sorted(values)
    return ordered[max(math.ceil(share * len(ordered)) - 1, 0)] if ordered else math.nan


def number(value: float) -> str:
    if not math.isfinite(value):
        return "never" if value > 0 else ""
    return f"{value:,.0f}" if abs(value) >= 100 else f"{float(f'{value:.3g}'):g}" if abs(value) >= 0.001 else "0"


def grid(title: str, head: Sequence[str], rows: Iterable[Sequence[str | float]]) -> Lines:
    yield f"\n## {title}\n"
    for row in [head, ["---"] * len(head), *rows]:
        yield "| " + " | ".join(it if isinstance(it, str) else number(it) for it in row) + " |"


def family(figures: Figures, name: str, label: str = "") -> float:
    return sum(value for key, value in figures.items() if key.partition("{")[0] == name and label in key)


def reads(step: Step) -> float:
    return family(step["rates"], "cache_hits_total") + family(step["rates"], "cache_misses_total")


def work(step: Step) -> float:
    """Cores, less polling that found nothing."""
    return step["rates"].get("process_cpu_seconds_total", 0) - step["rates"].get("polling_seconds", 0)


def cores(step: Step, states: str) -> float:
    return sum(step["rates"].get(f"cores.{state}", 0) for state in states.split())


def ratio(part: float, whole: float) -> float:
    return part / whole if whole else math.nan


def mean_ms(rates: Figures, name: str, labels: str = "") -> float:
    return 1000 * ratio(rates.get(f"{name}_sum{labels}", 0), rates.get(f"{name}_count{labels}", 0))


def bound_ms(rates: Figures, name: str, labels: str, share: float) -> float:
    """The upper bound of the bucket in which that share is reached."""
    prefix = f"{name}_bucket{labels[:-1] + ',' if labels else '{'}le=\""
    wanted = share * rates[f"{name}_count{labels}"]
    keys = (key for key, count in rates.items() if key.startswith(prefix) and count >= wanted)
    return 1000 * min((float(key[len(prefix) : -2]) for key in keys), default=math.inf)


def by_step(run: Run, title: str, rows: dict[str, Callable[[int], float]]) -> Lines:
    """A table with a column for each step."""
    every = list(run.reports.values())
    steps = range(len(every[0]["steps"]))
    head = [f"{number(reports.total(every, step, 'offered_per_second'))} offered" for step in steps]
    return grid(title, ["", *head], ([name, *map(figure, steps)] for name, figure in rows.items()))


def median(run: Run, figure: Callable[[Step], float]) -> Callable[[int], float]:
    return lambda step: at((it for it in map(figure, run.steps(step).values()) if not math.isnan(it)), 0.5)


def against_the_limit(run: Run, floor: float | None) -> Lines:
    every = list(run.reports.values())

    def of_all(name: str, share: float) -> Callable[[int], float]:
        return lambda step: reports.latency(every, step, name, share)

    def of_median(name: str, share: float) -> Callable[[int], float]:
        return lambda step: at((reports.latency([it], step, name, share) for it in every), 0.5)

    def round_trip(share: float) -> Callable[[int], float]:
        return median(run, lambda it: at(it["round_trips_ms"], share))

    sync = median(run, lambda it: mean_ms(it["rates"], "raft_sync_seconds"))
    rows: dict[str, Callable[[int], float]] = {
        "reads a second": lambda step: reports.total(every, step, "reads_per_second"),
        "**the limit:** every core at the floor's rate": lambda step: (floor or math.nan)
        * sum(it["cores"] for it in run.steps(step).values()),
        "µs of CPU for a read, less polling, on the median machine": median(
            run, lambda it: 1e6 * ratio(work(it), reads(it))
        ),
        "a count on the median machine: p50, ms": of_median("vote_count", 0.5),
        "the slowest query there: p50": lambda step: at((reports.slowest([it], step, 0.5) for it in every), 0.5),
        "the slowest query there: p99": lambda step: at((reports.slowest([it], step, 0.99) for it in every), 0.5),
        "the slowest query's p99 over all clients": lambda step: reports.slowest(every, step, 0.99),
        "**the limit:** a bare round trip's p99": round_trip(0.99),
        "writes a second": lambda step: reports.total(every, step, "writes_per_second"),
        "a write on the median machine: p50, ms": of_median("write_ack", 0.5),
        "a write there: p99": of_median("write_ack", 0.99),
        "a write's p99 over all clients": of_all("write_ack", 0.99),
        "until it is visible: p99": of_all("write_to_visible", 0.99),
        "**the limit:** two syncs and four round trips": lambda step: 2 * sync(step) + 4 * round_trip(0.5)(step),
        "the busiest generator, % of its cores": lambda step: 100
        * max(it["steps"][step]["generator"]["busy"] for it in every),
    }
    return by_step(run, "Against the limit", rows)


def phases(run: Run) -> Lines:
    began = min((it["began"] for it in run.loads.values()), default=0)
    filled = {host: it["mirrors_filled"] for host, it in run.records.items()}
    rows = {
        "loading, s": {host: it["ended"] - began for host, it in run.loads.items()},
        "mirrors filled, s from the first traffic": {h: math.inf if it is None else it for h, it in filled.items()},
    }
    for step in range(len(next(iter(run.reports.values()))["steps"])):
        p99s = {host: reports.slowest([it], step, 0.99) for host, it in run.reports.items()}
        rows[f"the slowest query's p99 in step {step + 1}, ms"] = p99s
    return grid(
        "Phases",
        ["", "half the machines", "90%", "the last", "which was"],
        (
            [name, *(at(it.values(), share) for share in (0.5, 0.9, 1)), max(it, key=it.__getitem__)]
            for name, it in rows.items()
            if it
        ),
    )


def uses(run: Run) -> Lines:
    rows: dict[str, Callable[[Step], float]] = {
        "computing": lambda it: cores(it, "user nice"),
        "in the kernel, which includes sending": lambda it: cores(it, "system irq softirq"),
        "of those two, only polling": lambda it: it["rates"].get("polling_seconds", 0),
        "idle": lambda it: cores(it, "idle"),
        "waiting for the disk": lambda it: cores(it, "iowait"),
        "taken by other tenants": lambda it: cores(it, "steal"),
        "MB sent to peers each second": lambda it: family(it["rates"], "peer_sent_bytes_total") / 1e6,
        "MB of memory": lambda it: it["levels"]["process_resident_memory_bytes"] / 1e6,
    }
    title = "What the servers' cores did, on the median machine"
    return by_step(run, title, {name: median(run, figure) for name, figure in rows.items()})


def answers(run: Run) -> Lines:
    def for_each_read(name: str, label: str = "") -> Callable[[int], float]:
        return lambda step: ratio(
            sum(family(it["rates"], name, label) for it in run.steps(step).values()),
            sum(map(reads, run.steps(step).values())),
        )

    ways = {f"answered as `{way}`": for_each_read("cache_reads_total", f'way="{way}"') for way in WAYS}
    return by_step(run, "For each read", ways | {f"`{name}`": for_each_read(name) for name in FOR_EACH_READ})


def waits(steps: list[Step], title: str) -> Lines:
    """Every duration that the nodes time."""
    timed = (re.fullmatch(r"(\w+_seconds)_count(.*)", key) for it in steps for key in it["rates"])
    rows: list[list[str | float]] = []
    for name, labels in sorted({(it[1], it[2]) for it in timed if it}):
        count = f"{name}_count{labels}"
        among = [it["rates"] for it in steps if count in it["rates"]]
        means = [mean_ms(it, name, labels) for it in among]
        tail = at((bound_ms(it, name, labels, 0.99) for it in among), 0.5)
        rows.append([f"`{name}{labels}`", sum(it[count] for it in among), at(means, 0.5), tail, max(means)])
    head = ["", "a second, in all", "mean on the median machine, ms", "p99 there, at most", "the worst machine's mean"]
    return grid(f"What was waited for, {title}", head, rows)


def last_ones(run: Run, step: int, title: str) -> Lines:
    """The machines whose clients waited longest, beside the median machine."""
    columns: dict[str, Callable[[Step], float]] = {
        "reads a second": reads,
        "µs for each": lambda it: 1e6 * ratio(work(it), reads(it)),
        "% of its time taken by other tenants": lambda it: 100 * ratio(cores(it, "steal"), it["cores"]),
        "% idle or polling": lambda it: 100
        * ratio(cores(it, "idle iowait") + it["rates"].get("polling_seconds", 0), it["cores"]),
        "workers waiting for a core": lambda it: it["rates"].get("queued.worker", 0),
        "showing an epoch, ms": lambda it: mean_ms(it["rates"], "view_delay_seconds"),
        "leases ended": lambda it: family(it["rates"], "leases_ended_total") * it["seconds"],
    }
    steps = run.steps(step)
    p99s = {host: reports.slowest([it], step, 0.99) for host, it in run.reports.items() if host in steps}
    # Clients on machines of their own say nothing of which server was slow.
    slowness = p99s or {host: mean_ms(it["rates"], "view_delay_seconds") for host, it in steps.items()}
    rows: list[list[str | float]] = [
        ["the median", at(p99s.values(), 0.5), *(median(run, figure)(step) for figure in columns.values())]
    ]
    for host in sorted(slowness, key=slowness.__getitem__, reverse=True)[:LAST_SHOWN]:
        rows.append([host, p99s.get(host, math.nan), *(figure(steps[host]) for figure in columns.values())])
    yield from grid(f"Why the last were last, {title}", ["", "read p99, ms", *columns], rows)
    if gaps := sorted(run.records.keys() - steps.keys()):
        yield f"\nA node died, restarted or was silent on {', '.join(gaps)}."


def computing(steps: list[Step], title: str) -> Lines:
    classes: collections.Counter[str] = collections.Counter()
    for step in steps:
        for place, count in step["profile"].items():
            classes[next(name for name, pattern in CLASSES.items() if re.search(pattern, place))] += count
    if classes:
        micros = 1e6 * ratio(sum(it["rates"]["process_cpu_seconds_total"] for it in steps), sum(map(reads, steps)))
        shares = ((name, count / classes.total()) for name, count in classes.most_common())
        rows = ((name, 100 * share, micros * share) for name, share in shares)
        yield from grid(f"Computing, {title}", ["", "% of samples", "µs for each read"], rows)


def tables(run: Run, floor: float | None) -> Lines:
    """`floor` is the most reads a second that one of these cores could serve."""
    counts = reports.checks(run.reports.values())
    yield f"# Where the time went on {len(run.records)} servers\n"
    yield (
        f"{len(run.reports)} generators judged {counts['reads_under_load']:,} reads."
        f" {reports.wrong(run.reports.values())} answers were wrong, and {counts['stale_under_load']} stale."
    )
    for table in [against_the_limit(run, floor), phases(run), uses(run), answers(run)]:
        yield from table
    for step in range(len(next(iter(run.reports.values()))["steps"])):
        steps, title = list(run.steps(step).values()), f"in step {step + 1}"
        for table in [waits(steps, title), computing(steps, title), last_ones(run, step, title)]:
            yield from table
