"""scripts/hosts, from starting nodes to the tables, and the sums behind them."""

import json
import math
import os
import pathlib
import subprocess
import tempfile
import time
import unittest

from machines import record, reports, table

HOSTS = pathlib.Path(__file__).parents[2] / "scripts/hosts"
SERVERS = ["127.0.0.1", "127.0.0.2", "127.0.0.3"]
SHAPE = ["--servers", ",".join(SERVERS), "--base-port", os.environ.get("BASE_PORT", "28620")]
DATA = ["--scale", "0.0001", "--seed", "7"]
# For the generators to connect in.
LEAD_SECONDS = 20


class Sums(unittest.TestCase):
    def test_a_percentile_is_of_all_samples(self) -> None:
        quick, slow = {"1000": 98}, {"500": 1, "9000": 1}
        self.assertEqual([reports.percentile([quick, slow], it) for it in (0.01, 0.99, 1)], [0.5, 1, 9])

    def test_a_tail_is_the_bound_of_its_bucket(self) -> None:
        rates = {'a_count{k="x"}': 100.0, 'a_count{k="y"}': 1, 'a_bucket{k="y",le="0.001"}': 1}
        rates |= {'a_bucket{k="x",le="0.002"}': 98, 'a_bucket{k="x",le="0.004"}': 99, 'a_bucket{k="x",le="+Inf"}': 100}
        self.assertEqual([table.bound_ms(rates, "a", '{k="x"}', it) for it in (0.5, 0.99, 1)], [2, 4, math.inf])

    def test_a_node_that_died_or_restarted_leaves_a_gap(self) -> None:
        before = {"time": 1.0, "processes": 5, "writes_total": 10}
        self.assertEqual(record.rates(before, before | {"time": 3, "writes_total": 30})["writes_total"], 10)
        for after in [{}, before | {"time": 3, "processes": 6}]:
            self.assertEqual(record.rates(before, after), {})


class Run(unittest.TestCase):
    def setUp(self) -> None:
        self.scratch = pathlib.Path(self.enterContext(tempfile.TemporaryDirectory()))

    def on_each(self, step: str, *flags: str) -> None:
        """HOST in a flag stands for the machine."""
        command = [str(HOSTS), step, *SHAPE, "--program", os.environ["TRIBUTARY"], *flags]
        running = [subprocess.Popen([it.replace("HOST", host) for it in command]) for host in SERVERS]
        self.assertEqual([it.wait() for it in running], [0, 0, 0])

    def test_a_run_gives_its_tables(self) -> None:
        data, results = ["--dir", f"{self.scratch}/HOST"], self.scratch / "results"
        self.addCleanup(self.on_each, "kill", *data)
        self.on_each("start", "--host", "HOST", "--listen", "HOST", "--threads", "1", *data)
        subprocess.run([str(HOSTS), "init", *SHAPE, "--program", os.environ["TRIBUTARY"]], check=True)
        common = ["--host", "HOST", "--results", f"{results}/HOST", "--generator-cores", "1", *DATA]
        self.on_each("load", *common)
        timetable = ["--at", str(int(time.time()) + LEAD_SECONDS), "--steps", "100x3,200x3"]
        self.on_each("run", *common, *data, *timetable, "--connections", "8", "--lean")

        text = subprocess.check_output([str(HOSTS), "table", str(results), "--floor", "1000"], text=True)
        rows = {cells[0]: cells[1:] for line in text.splitlines() if (cells := line.strip("| ").split(" | "))}
        self.assertIn(" 0 answers were wrong, and 0 stale.", text)
        sent = [json.loads(it.read_text())["steps"][1]["reads_per_second"] for it in results.rglob("*.report.json")]
        self.assertEqual((len(sent), rows["reads a second"][1]), (3, table.number(sum(sent))))
        cores = len(SERVERS) * len(os.sched_getaffinity(0))
        self.assertEqual(rows["**the limit:** every core at the floor's rate"], [f"{1000 * cores:,}"] * 2)
        self.assertIn(rows["loading, s"][-1], SERVERS)
        for name in ["`cache_hits_total`", "`raft_sync_seconds`", "MB of memory", "**the limit:** a bare round trip's p99"]:
            self.assertGreater(float(rows[name][0].replace(",", "")), 0, name)
        self.assertLessEqual(set(SERVERS), rows.keys())

    def test_a_folder_without_a_run_is_refused(self) -> None:
        refused = subprocess.run([str(HOSTS), "table", str(self.scratch)], capture_output=True, text=True, check=False)
        self.assertEqual(refused.returncode, 1)
        self.assertIn("lack what `run --results", refused.stderr)
