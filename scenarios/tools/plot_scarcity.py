#!/usr/bin/env python3
"""Plots runs of scarce-edge.yaml against the backhaul, one column for each directory. Needs matplotlib.

Usage: plot_scarcity.py OUTPUT.svg DIRECTORY...

A directory has reports of livedge bench named MBPS_STRATEGY.json, such as 80_all-edge.json.
"""

import json
import sys
from pathlib import Path

import matplotlib.pyplot as pyplot

STRATEGIES = ("controller", "most-popular-first", "all-regional", "all-edge")


def plot_directory(directory: Path, axes: list[pyplot.Axes]) -> None:
    for strategy, marker in zip(STRATEGIES, "os^v"):
        paths = {float(path.name.split("_")[0]): path for path in directory.glob(f"*_{strategy}.json")}
        capacities = sorted(paths)
        reports = [json.loads(paths[capacity].read_text(encoding="utf-8")) for capacity in capacities]
        axes[0].plot(capacities, [report["out_of_budget_seconds"] for report in reports], marker=marker, label=strategy, clip_on=False)
        axes[1].plot(capacities, [report["bytes_received"] * 8 / 1000 / report["viewer_seconds"] for report in reports], marker=marker)
    axes[0].set_yscale("symlog", linthresh=10)
    axes[0].set(title=f"{reports[0]['load']['channels']:,} channels, {reports[0]['payload']}", ylabel="out-of-budget viewer-seconds")
    axes[1].set(xlabel="backhaul of each site, Mbit/s", ylabel="kbit/s received by a viewer", xticks=capacities)
    for axis in axes:
        axis.set_ylim(bottom=0)
        axis.grid(alpha=0.3)


def main(output_path: str, directories: list[str]) -> None:
    pyplot.rcParams.update({"svg.fonttype": "none", "font.size": 9})
    figure, axes = pyplot.subplots(2, len(directories), figsize=(4.5 * len(directories), 6), sharex="col", squeeze=False, layout="constrained")
    for column, directory in enumerate(directories):
        plot_directory(Path(directory), list(axes[:, column]))
    figure.legend(*axes[0, 0].get_legend_handles_labels(), loc="outside lower center", ncols=len(STRATEGIES))
    figure.savefig(output_path)


if __name__ == "__main__":
    if len(sys.argv) < 3:
        sys.exit(__doc__)
    main(sys.argv[1], sys.argv[2:])
