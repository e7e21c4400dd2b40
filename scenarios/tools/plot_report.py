#!/usr/bin/env python3
"""Plots reports of livedge bench over time, one column each. Needs matplotlib.

Usage: plot_report.py OUTPUT.svg REPORT.json...
"""

import json
import sys

import matplotlib.pyplot as pyplot

BUDGET_MS = 1500
# Larger delays, including the infinite delay of a stall, are drawn at this value.
MAX_DELAY_MS = 2000


def plot_report(report: dict, axes: list[pyplot.Axes]) -> None:
    # The last seconds cover the end of the sessions.
    series = {name: values[:-2] for name, values in report["series"]["all"].items()}
    for name in ("viewers", "audio_only_viewers", "hold_viewers"):
        axes[0].plot([value / 1000 for value in series[name]], label=name.replace("_", " "))
    axes[0].set(title=report["scenario"], ylabel="thousands")
    axes[1].plot([value / 1000 for value in series["joins"]], label="joins a second")
    axes[1].set(ylabel="thousands")
    for name in ("p50", "p99"):
        axes[2].plot([min(value, MAX_DELAY_MS) for value in series[f"delay_{name}_ms"]], label=f"delay {name}")
    axes[2].axhline(BUDGET_MS, color="red", linestyle="--", linewidth=1, label="budget")
    axes[2].set(xlabel="seconds", ylabel=f"ms, cut at {MAX_DELAY_MS}", ylim=(0, MAX_DELAY_MS * 1.05))
    for axis in axes:
        axis.legend(loc="upper left", fontsize=8)


def main(output_path: str, report_paths: list[str]) -> None:
    pyplot.rcParams.update({"svg.fonttype": "none", "font.size": 9})
    figure, axes = pyplot.subplots(3, len(report_paths), figsize=(max(9, 4 * len(report_paths)), 6.5), sharex="col", sharey="row", squeeze=False)
    for column, path in enumerate(report_paths):
        with open(path, encoding="utf-8") as file:
            plot_report(json.load(file), list(axes[:, column]))
    figure.tight_layout()
    figure.savefig(output_path)


if __name__ == "__main__":
    if len(sys.argv) < 3:
        sys.exit(__doc__)
    main(sys.argv[1], sys.argv[2:])
