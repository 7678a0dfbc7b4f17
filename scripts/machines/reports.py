"""Adds up the generators' reports, as `tributary bench ramp --json` writes them.

Invariant: a percentile over several generators is of all their samples together, never a mean of percentiles.
"""

import collections
import itertools
from collections.abc import Iterable, Iterator
from typing import Any

Report = dict[str, Any]
# How many requests took up to each number of microseconds.
Histogram = dict[str, int]

WRITES = ["write_ack", "write_to_visible"]


def percentile(histograms: Iterable[Histogram], share: float) -> float:
    """In milliseconds."""
    buckets = sorted((int(micros), count) for it in histograms for micros, count in it.items())
    counts = list(itertools.accumulate(count for _, count in buckets))
    return next((it / 1000 for (it, _), below in zip(buckets, counts) if below >= share * counts[-1]), 0)


def latency(reports: Iterable[Report], step: int, name: str, share: float) -> float:
    return percentile((it["histograms"][step][name] for it in reports), share)


def slowest(reports: list[Report], step: int, share: float) -> float:
    """That of the slowest query."""
    queries = (name for name in reports[0]["histograms"][step] if name not in WRITES)
    return max(latency(reports, step, name, share) for name in queries)


def total(reports: Iterable[Report], step: int, field: str) -> float:
    return float(sum(it["steps"][step][field] for it in reports))


def summary(reports: list[Report]) -> Iterator[str]:
    yield f"{len(reports)} clients. Times are in ms, over all of them; reads are of the slowest query."
    yield "seconds  offered  reads/s writes/s  retries | read p50     p99 (worst client) | ack p50     p99 | visible p99 | generator"
    for step, first in enumerate(reports[0]["steps"]):
        fields = ["offered_per_second", "reads_per_second", "writes_per_second", "retries"]
        totals = "".join(f"{total(reports, step, field):9.0f}" for field in fields)
        worst = max(slowest([it], step, 0.99) for it in reports)
        reads = f"{slowest(reports, step, 0.5):8.1f} {slowest(reports, step, 0.99):7.1f} {worst:14.1f}"
        writes = " ".join(f"{latency(reports, step, 'write_ack', share):7.1f}" for share in (0.5, 0.99))
        visible = latency(reports, step, "write_to_visible", 0.99)
        busy = max(it["steps"][step]["generator"]["busy"] for it in reports)
        yield f"{first['seconds']:7.0f}{totals} | {reads} | {writes} | {visible:11.1f} | {busy:.0%}"


def checks(reports: Iterable[Report]) -> collections.Counter[str]:
    counts: collections.Counter[str] = collections.Counter()
    for report in reports:
        counts.update({name: count for name, count in report["checks"].items() if type(count) is int})
    return counts


def wrong(reports: Iterable[Report]) -> int:
    counts = checks(reports)
    return counts["wrong_under_load"] + counts["wrong_afterwards"]


def series(reports: list[Report]) -> str:
    """Each second of the whole cluster, as `tributary bench plot` reads it."""
    columns = [dict(report["series"]["columns"]) for report in reports]

    def combine(name: str) -> list[float]:
        return [max(it) if name.endswith("_ms") else sum(it) for it in zip(*(it[name] for it in columns))]

    rows = enumerate(zip(*map(combine, columns[0])))
    lines = [f"{second}," + "".join(f"{value:.1f}," for value in row) for second, row in rows]
    return "\n".join([f"second,{','.join(columns[0])},event", *lines, ""])
