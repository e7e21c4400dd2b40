#!/usr/bin/env python3
"""Compares placement strategies on scarce-cpu.yaml.

    compare_placement.py run STRATEGY SCENARIO [BENCH_FLAG...] >> results.csv
    compare_placement.py plot results.csv OUTPUT.svg

run needs livedge in PATH, and prints one row for each site. STRATEGY is controller or a fixed strategy.
plot needs matplotlib, and draws the mean of the rows that share a strategy and a capacity.
"""

import csv
import json
import subprocess
import sys
import tempfile
from collections import defaultdict
from pathlib import Path
from statistics import mean

COLUMNS = ("strategy", "seed", "millicores", "viewer_seconds", "late_seconds", "p50_ms", "p95_ms", "p99_ms", "refusals")
STRATEGIES = ("controller", "shortest-budget-first", "most-popular-first", "all-edge", "all-regional")


def run_strategy(strategy: str, scenario: str, *flags: str) -> None:
    with tempfile.TemporaryDirectory() as directory:
        path = Path(directory, "report.json")
        strategy_flags = [] if strategy == "controller" else ["--strategy", strategy]
        # A strategy that overloads a site fails the scenario, and its report is still a result.
        subprocess.run(["livedge", "bench", scenario, "--report", path, *strategy_flags, *flags], stdout=sys.stderr, check=False)
        report = json.loads(path.read_text(encoding="utf-8"))
    print(f"# {strategy}: valid {report['valid']}, violations {report['violations_by_rule']}, placement {report['placement']}")
    for name, cohort in report["cohorts"].items():
        if not name.startswith("cpu-"):
            continue
        delays = [cohort["delay_ms"][quantile] for quantile in ("p50", "p95", "p99")]
        figures = [round(cohort["viewer_seconds"]), round(cohort["late_seconds"]), *delays, cohort["refusals"]]
        print(strategy, report["seed"], name.removeprefix("cpu-"), *figures, sep=",")


def plot_results(results_path: str, output_path: str) -> None:
    import matplotlib.pyplot as pyplot

    rows = defaultdict(lambda: defaultdict(list))
    with open(results_path, encoding="utf-8") as results:
        for row in csv.DictReader((line for line in results if not line.startswith("#")), COLUMNS):
            rows[row["strategy"]][int(row["millicores"]) / 1000].append(row)
    pyplot.rcParams.update({"svg.fonttype": "none", "font.size": 9, "svg.hashsalt": "livedge"})
    figure, axes = pyplot.subplots(1, 2, figsize=(9, 3.6), layout="constrained")
    for strategy, marker in zip(STRATEGIES, "oDsv^"):
        capacities = sorted(rows[strategy])
        for axis, column in zip(axes, ("late_seconds", "p50_ms")):
            values = [mean(float(row[column]) for row in rows[strategy][capacity]) for capacity in capacities]
            axis.plot(capacities, values, marker=marker, label=strategy, linewidth=2.5 if strategy == "controller" else 1.2, clip_on=False)
    for axis, label in zip(axes, ("viewer-seconds over budget", "median delay, ms")):
        axis.set(xlabel="enforced edge CPU of a site, cores", ylabel=label, xticks=sorted(rows["controller"]))
        axis.grid(alpha=0.3)
    axes[0].set_ylim(bottom=0)
    figure.suptitle("2,000 channels with mixed budgets, reduced payload")
    figure.legend(*axes[0].get_legend_handles_labels(), loc="outside lower center", ncols=len(STRATEGIES))
    figure.savefig(output_path, metadata={"Date": None})


if __name__ == "__main__":
    commands = {"run": run_strategy, "plot": plot_results}
    if len(sys.argv) < 4 or sys.argv[1] not in commands:
        sys.exit(__doc__)
    commands[sys.argv[1]](*sys.argv[2:])
