#!/usr/bin/env python3
"""Prints one line for each report of livedge bench --report REPORT.json, with the reasons of a failure.

Usage: summarize_reports.py REPORT.json...
"""

import json
import sys


def format_late_seconds(series: dict) -> str:
    """Returns the ranges of seconds in which over 1% of the viewers were out of budget, each with its largest share."""
    ranges: list[list] = []
    for second, (late_count, viewer_count) in enumerate(zip(series["out_of_budget_viewers"], series["viewers"])):
        if late_count <= 0.01 * viewer_count or viewer_count == 0:
            continue
        if not ranges or ranges[-1][1] < second - 2:
            ranges.append([second, second, 0])
        ranges[-1][1:] = second, max(ranges[-1][2], late_count / viewer_count)
    return ",".join(f"{first}-{last}:{share:.0%}" for first, last, share in ranges) or "none"


def format_report(report: dict) -> str:
    outcome = "passed" if report["passed"] else "FAILED" if report["valid"] else "INVALID"
    fields = [
        f"{report['scenario']} {outcome}",
        f"late {format_late_seconds(report['series']['all'])}",
        f"audio gap {report['audio_gap_ms']['max']}",
        f"starts {report['origin_starts']['max_per_channel']}",
        f"regional cores {report['tiers']['regional']['cpu_cores']:.2f}",
        *(f"{rule} {count}" for rule, count in (report["violations_by_rule"] or {}).items()),
        *(f"{result['name']} {result['value']:.3g}" for result in report["thresholds"] or [] if not result["passed"]),
        *report["invalid_reasons"],
    ]
    if report["bitrate_share"] < 0.8:
        fields.append(f"bitrate_share {report['bitrate_share']}")
    return "; ".join(fields)


if __name__ == "__main__":
    for path in sys.argv[1:]:
        with open(path) as file:
            print(format_report(json.load(file)))
