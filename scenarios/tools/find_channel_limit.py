#!/usr/bin/env python3
"""Finds the most channels with which a scenario passes, by bisection. Viewers are scaled with the channels.

Run it under taskset to limit the cores of all processes. It needs PyYAML.
"""

import argparse
import contextlib
import datetime
import http.client
import json
import math
import os
import pathlib
import re
import subprocess
import tempfile
import time
import urllib.request

import yaml


def pin_first_regional_node(bench: subprocess.Popen, description_path: pathlib.Path, cores: list[int]) -> dict[float, float]:
    """Returns, once the node has stopped, its streaming share by Unix time."""
    while bench.poll() is None and not description_path.exists():
        time.sleep(0.05)
    shares = {}
    # The description is missing if the cluster has failed to start, and the connection fails once it stops.
    with contextlib.suppress(OSError, http.client.HTTPException):
        node = next(node for node in json.loads(description_path.read_text())["nodes"] if node["role"] == "regional")
        subprocess.run(["taskset", "--all-tasks", "--cpu-list", "--pid", ",".join(map(str, cores)), str(node["pid"])], stdout=subprocess.DEVNULL, check=True)
        while True:
            with urllib.request.urlopen(node["metrics_url"]) as response:
                shares[time.time()] = float(re.search(rb"^livedge_replica_streaming_share (.*)", response.read(), re.MULTILINE)[1])
            time.sleep(1)
    return shares


def require_full_streaming(report: dict, shares: dict[float, float]) -> None:
    """Fails report unless the pinned node streamed all channels in the second half of the run."""
    end = datetime.datetime.fromisoformat(report["start"]).timestamp() + report["seconds"]
    least_share = min((share for sampled_at, share in shares.items() if end - report["seconds"] / 2 <= sampled_at <= end), default=0)
    if least_share < 1:
        report["passed"] = False
        report["failures"].append(f"the pinned node's streaming share is {least_share:.2f}, expected 1")


def run_bench(arguments: argparse.Namespace, scale: float) -> dict:
    with tempfile.TemporaryDirectory() as directory:
        report_path, state_directory, scenario_path = pathlib.Path(directory, "report.json"), pathlib.Path(directory, "state"), arguments.scenario
        cores = sorted(os.sched_getaffinity(0))
        if arguments.pin:
            scenario, scenario_path = yaml.safe_load(scenario_path.read_text()), pathlib.Path(directory, "scenario.yaml")
            scenario["topology"]["regions"][0]["cpu_cores"] = arguments.pin
            scenario_path.write_text(yaml.safe_dump(scenario))
        command = ["taskset", "--cpu-list", ",".join(map(str, cores[arguments.pin :])), arguments.livedge, "bench", scenario_path, "--quiet"]
        command += ["--report", report_path, "--state-dir", state_directory, "--scale-channels", str(scale), "--scale-viewers", str(scale)]
        with subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=subprocess.PIPE, text=True) as bench:
            shares = pin_first_regional_node(bench, state_directory / "cluster.json", cores[: arguments.pin]) if arguments.pin else {}
            _, error_output = bench.communicate()
        if not report_path.exists():
            raise SystemExit(f"livedge bench wrote no report: {error_output}")
        report = json.loads(report_path.read_text())
        if arguments.pin:
            require_full_streaming(report, shares)
        return report


def summarize_report(report: dict) -> str:
    cores = {role: report["tiers"][role]["cpu_cores"] for role in ("regional", "edge")} | {"generator": report["load"]["cpu_cores"]}
    verdict = "passed" if report["passed"] else "failed" if report["valid"] else "invalid"
    return (
        f"{verdict}, p50 {report['delay_ms']['p50']} ms, {report['out_of_budget_share']:.2%} out of budget, "
        f"{sum(report['violations'].values())} violations, cores " + ", ".join(f"{role} {count:.2f}" for role, count in cores.items())
        + "".join(f"; {reason}" for reason in report["failures"] + report["invalid_reasons"])
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("scenario", type=pathlib.Path)
    parser.add_argument("lowest", type=int, help="a channel count that is expected to pass")
    parser.add_argument("highest", type=int, help="a channel count that is expected to fail")
    parser.add_argument("--steps", type=int, default=4, help="number of runs")
    parser.add_argument("--livedge", default="livedge", help="the binary")
    parser.add_argument("--pin", type=int, default=0, metavar="CORES", help="give the first regional node this many cores, and all other processes the rest, and require it to stream all channels")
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
