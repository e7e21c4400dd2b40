#!/usr/bin/env python3
"""Prints each machine's CPU use, pauses and violations from the output directories of run_machine.py."""

import argparse
import gzip
import json
import lzma
import pathlib
import re


def load_machine(directory: pathlib.Path) -> dict:
    machine = json.loads(gzip.decompress((directory / "series.json.gz").read_bytes()))
    result_path = directory / "result.json.xz"
    checked = json.loads(lzma.decompress(result_path.read_bytes()))[0]["checked"] if result_path.exists() else {}
    return machine | {"violations": {int(second): count for second, count in checked.get("violation_seconds", {}).items()}}


def find_value(changes: dict[str, float], second: int) -> float:
    return next((value for at, value in reversed(changes.items()) if int(at) <= second), 0)


def measure_rate(machine: dict, pattern: str, start: int, end: int) -> float:
    """Returns the increase a second of the counters whose names match pattern."""
    matching = [changes for name, changes in machine["series"].items() if re.fullmatch(pattern, name)]
    return sum(find_value(changes, end) - find_value(changes, start) for changes in matching) / (end - start)


def summarize_machine(machine: dict, start: int, end: int, step: int) -> str:
    def measure_share(pattern: str, first: int, last: int) -> float:
        return measure_rate(machine, pattern, first, last) / measure_rate(machine, r"cpu\..*", first, last)

    steps = [(second, second + step) for second in range(start, end - step + 1, step)]
    busy, steal = ([measure_share(pattern, *times) for times in steps] for pattern in (r"cpu\.(?!idle|iowait).*", r"cpu\.steal"))
    cores = [measure_rate(machine, rf"program\.{pattern}", start, end) for pattern in ("node", "bench.*", "(?!node$|bench).*")]
    pauses = machine["pauses_ms"][start:end]
    name = machine["nodes"][-1]["name"] if machine["nodes"] else f"{machine['region']} {machine['kind']}"
    return (
        f"{machine['machine']:8} {name:22} {sum(busy) / len(busy):4.0%} {max(busy):4.0%} {sum(steal) / len(steal):5.0%} {max(steal):4.0%} "
        f"{cores[0]:5.2f} {cores[1]:9.2f} {cores[2]:5.2f} {max(pauses):8} {sum(pause >= 100 for pause in pauses):11} "
        f"{sum(count for second, count in machine['violations'].items() if start <= second < end):10}"
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directories", nargs="+", type=pathlib.Path)
    parser.add_argument("--start", type=int, default=0, help="first second")
    parser.add_argument("--end", type=int, help="last second")
    parser.add_argument("--sample-interval", type=int, default=1, help="that of run_machine.py")
    arguments = parser.parse_args()
    print("machine  node                   busy peak steal peak  node generator other pause ms over 100 ms violations")
    for machine in map(load_machine, arguments.directories):
        print(summarize_machine(machine, arguments.start, arguments.end or machine["duration"], arguments.sample_interval))


if __name__ == "__main__":
    main()
