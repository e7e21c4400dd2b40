#!/usr/bin/env python3
"""Prints what a node of each role used in a run of livedge bench --result RESULT.json.

Usage: summarize_roles.py RESULT.json
"""

import json
import statistics
import sys


def count_nodes(topology: dict) -> dict[str, int]:
    return {
        "edge": sum(site["nodes"] for site in topology["sites"]),
        "regional": sum(region["nodes"] for region in topology["regions"]),
        "controller": sum(region["controllers"] for region in topology["regions"]),
        "registry": topology["registry_nodes"],
    }


def summarize_role(metrics_by_region: list[dict], node_count: int) -> str:
    def list_series(name: str) -> list[list[float]]:
        return [metrics[name]["values"] for metrics in metrics_by_region if name in metrics]

    def find_mean(name: str) -> float:
        return sum(statistics.fmean(values) for values in list_series(name)) / node_count

    def find_largest(name: str) -> float:
        return max((max(values) for values in list_series(name)), default=0)

    sent = sum(find_mean(f"livedge_link_sent_bytes_total{{class={name}}}") for name in ("control", "protocol")) / 1e3
    summary = (
        f"{node_count} nodes, each {find_mean('process_cpu_seconds_total'):.4f} cores, "
        f"{find_mean('process_resident_memory_bytes') / 2**20:.0f} MB, control {sent:.1f} kB/s out, "
        f"at most {find_largest('livedge_link_peers'):.0f} peers and {find_largest('livedge_link_connections'):.0f} connections"
    )
    if round_seconds := find_largest("livedge_placement_round_seconds"):
        summary += f", longest round {round_seconds * 1e3:.0f} ms"
    return summary


def main() -> None:
    with open(sys.argv[1]) as file:
        results = json.load(file)
    result = next(result for result in results if "observations" in result)
    regions = result["observations"]["metrics"].values()
    for role, node_count in count_nodes(result["scenario"]["topology"]).items():
        print(f"{role}: {summarize_role([roles[role] for roles in regions if role in roles], node_count)}")


if __name__ == "__main__":
    main()
