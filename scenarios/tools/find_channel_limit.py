#!/usr/bin/env python3
"""Finds the most channels with which a scenario passes, by bisection. Viewers are scaled with the channels.

Run it under taskset to limit the cores of all processes. It needs PyYAML.
"""

import argparse
import json
import math
import pathlib
import subprocess
import tempfile

import yaml


def run_bench(arguments: argparse.Namespace, scale: float) -> dict:
    with tempfile.TemporaryDirectory() as directory:
        report_path = pathlib.Path(directory, "report.json")
        command = [arguments.livedge, "bench", arguments.scenario, "--quiet", "--report", report_path]
        bench = subprocess.run([*command, "--scale-channels", str(scale), "--scale-viewers", str(scale)], capture_output=True, text=True, check=False)
        if not report_path.exists():
            raise SystemExit(f"livedge bench wrote no report: {bench.stderr}")
        return json.loads(report_path.read_text())


def summarize_report(report: dict) -> str:
    cores = {role: report["tiers"][role]["cpu_cores"] for role in ("regional", "edge")} | {"generator": report["load"]["cpu_cores"]}
    verdict = "passed" if report["passed"] else "failed" if report["valid"] else "invalid"
    return (
        f"{verdict}, p50 {report['delay_ms']['p50']} ms, {report['out_of_budget_share']:.2%} out of budget, "
        f"{sum(report['violations'].values())} violations, cores " + ", ".join(f"{role} {count:.2f}" for role, count in cores.items())
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("scenario", type=pathlib.Path)
    parser.add_argument("lowest", type=int, help="a channel count that is expected to pass")
    parser.add_argument("highest", type=int, help="a channel count that is expected to fail")
    parser.add_argument("--steps", type=int, default=4, help="number of runs")
    parser.add_argument("--livedge", default="livedge", help="the binary")
    arguments = parser.parse_args()
    scenario_count = sum(group["count"] for group in yaml.safe_load(arguments.scenario.read_text())["channels"])
    low, high, results = arguments.lowest, arguments.highest, {}
    for _ in range(arguments.steps):
        channel_count = round(math.sqrt(low * high))
        report = run_bench(arguments, channel_count / scenario_count)
        print(f"{channel_count} channels: {summarize_report(report)}", flush=True)
        results[report["passed"]] = channel_count
        low, high = (channel_count, high) if report["passed"] else (low, channel_count)
    print(f"most channels that passed: {results.get(True, 'none')}, fewest that failed: {results.get(False, 'none')}")


if __name__ == "__main__":
    main()
