#!/usr/bin/env python3
"""Prints where the time of a run went, from the output directories of run_machine.py.

The tables have the machines' time by state, a part's age at each stage, and the violations by the state of the machines.
"""

import argparse
import collections
import math
import pathlib
import re

from summarize_machines import find_value, load_machine, measure_rate

STATES = ("user", "system", "softirq", "iowait", "steal", "idle")
STAGES = {
    "cut": r"ingest_cut_delay_seconds_bucket\{",
    "flush": r"store_flush_seconds_bucket\{",
    "save": r"replica_save_seconds_bucket\{",
    "at the relay": r"distribution_age_seconds_bucket\{media=video,tier=relay,",
    "at the edge": r"distribution_age_seconds_bucket\{media=video,tier=edge,",
}
# A machine is starved in a second with this share of steal, or this share of time that is not idle.
STARVED_STEAL, STARVED_BUSY = 0.5, 0.9
# A violation is reported up to this many seconds after its cause.
CAUSE_SECONDS = 3


def format_spread(values: list[float], scale: float) -> str:
    """Returns the median, the 90th percentile and the maximum."""
    ordered = sorted(values)
    return " ".join(f"{scale * ordered[math.ceil(share * len(ordered)) - 1]:5.0f}" for share in (0.5, 0.9, 1))


def measure_share(machine: dict, state: str, start: int, end: int) -> float:
    return measure_rate(machine, rf"cpu\.{state}", start, end) / max(measure_rate(machine, r"cpu\..*", start, end), 1e-9)


def print_states(machines: list[dict], start: int, end: int) -> None:
    print("kind     ", *(f"{state:>7}" for state in STATES), "runnable   node generator other   busy: p50 p90 max   steal: p50 p90 max")
    for kind in ("hosts", "regional", "edges"):
        group = [machine for machine in machines if machine["kind"] == kind]
        shares = {state: [measure_share(machine, state, start, end) for machine in group] for state in STATES}
        waiting = sum(measure_rate(machine, r"pressure\.cpu", start, end) for machine in group) / len(group)
        cores = [sum(measure_rate(machine, rf"program\.{name}", start, end) for machine in group) for name in ("node", "bench.*", "(?!node$|bench).*")]
        print(
            f"{kind:9}", *(f"{sum(values) / len(group):7.1%}" for values in shares.values()), f"{waiting:8.0%} {cores[0]:6.0f} {cores[1]:9.0f} {cores[2]:5.0f}",
            format_spread([1 - idle for idle in shares["idle"]], 100), format_spread(shares["steal"], 100),
        )  # fmt: skip


def count_buckets(machine: dict, pattern: str, start: int, end: int) -> collections.Counter:
    counts = collections.Counter()
    for name, changes in machine["series"].items():
        if match := re.search(pattern + r".*?le=([^,}]+)", name):
            counts[float(match[1])] += find_value(changes, end) - find_value(changes, start)
    return counts


def find_quantile(buckets: collections.Counter, share: float) -> float:
    """Interpolates within the bucket, as Prometheus does."""
    rank, lower, below = share * buckets[math.inf], 0.0, 0.0
    for upper, count in sorted(buckets.items()):
        if count >= rank:
            return upper if upper == math.inf else lower + (upper - lower) * (rank - below) / (count - below)
        lower, below = upper, count
    return math.inf


def print_stages(machines: list[dict], start: int, end: int) -> None:
    print("\nstage, ms       p50   p99   machines' p50: p50 p90 max   machines' p99: p50 p90 max")
    for stage, pattern in STAGES.items():
        histograms = [buckets for machine in machines if (buckets := count_buckets(machine, pattern, start, end))[math.inf] > 0]
        if histograms:
            total = sum(histograms, collections.Counter())
            spreads = (format_spread([find_quantile(buckets, share) for buckets in histograms], 1000) for share in (0.5, 0.99))
            print(f"{stage:13} {1000 * find_quantile(total, 0.5):5.0f} {1000 * find_quantile(total, 0.99):5.0f}", *spreads, sep="      ")


def list_starved_seconds(machine: dict, end: int) -> set[int]:
    counters = {"series": {name: changes for name, changes in machine["series"].items() if name.startswith("cpu.")}}
    seconds = set()
    for second in range(end):
        if measure_share(counters, "steal", second, second + 1) >= STARVED_STEAL or measure_share(counters, "idle", second, second + 1) <= 1 - STARVED_BUSY:
            seconds.update(range(second, second + CAUSE_SECONDS + 1))
    return seconds


def print_violations(machines: list[dict], start: int, end: int) -> None:
    starved = collections.defaultdict(set)
    for machine in machines:
        seconds = list_starved_seconds(machine, end)
        starved[machine["machine"]] = seconds
        starved[machine["nodes"][0]["site"] if machine["kind"] == "edges" else None] |= seconds
    second_counts, violation_counts = collections.Counter(), collections.Counter()
    for machine in (machine for machine in machines if machine["kind"] == "edges"):
        causes = {"the viewer's machine": machine["machine"], "another of its site": machine["nodes"][0]["site"], "a regional or hosts machine": None}
        for second in range(start, end):
            cause = next((cause for cause, key in causes.items() if second in starved[key]), "none")
            second_counts[cause] += 1
            violation_counts[cause] += machine["violations"].get(second, 0)
    print("\nstarved machine              edge machine-seconds violations")
    for cause, count in second_counts.items():
        print(f"{cause:28} {count:20} {violation_counts[cause]:10}")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directories", nargs="+", type=pathlib.Path)
    parser.add_argument("--phases", type=int, nargs="+", required=True, metavar="SECOND", help="the boundaries of the phases, in multiples of 10 s")
    arguments = parser.parse_args()
    machines = [load_machine(directory) for directory in arguments.directories]
    for start, end in zip(arguments.phases, arguments.phases[1:]):
        print(f"\nFrom {start} to {end} s\n")
        for print_table in (print_states, print_stages, print_violations):
            print_table(machines, start, end)


if __name__ == "__main__":
    main()
