#!/usr/bin/env python3
"""Writes the nodes of a scenario for separate machines, and each machine's part of the run.

MACHINES.json has, for each region, the names of its "regional", "hosts" and "edges"
machines. Each edge node takes one machine, which also runs its viewers. Copy the output
directory to every machine, and run run_machine.py there. It needs PyYAML.
"""

import argparse
import json
import pathlib
import re
import shutil
import subprocess

import yaml

# A region's cap is divided statically: its edges use other regions only for detours.
REGIONAL_CAP_SHARE = 0.9
HANDOVER_PORT = 7901


def parse_seconds(duration: str) -> float:
    units = {"h": 3600, "m": 60, "s": 1, "ms": 1e-3}
    return sum(float(number) * units[unit] for number, unit in re.findall(r"([\d.]+)(ms|h|m|s)", duration))


def assign_hosts(topology: dict, machines: dict) -> None:
    for region in topology["regions"]:
        region["hosts"] = machines[region["name"]]["regional"]
        unused = machines[region["name"]].get("edges", [])
        for site in topology["sites"]:
            if site["region"] == region["name"]:
                if len(unused) < site["nodes"]:
                    raise SystemExit(f"region {region['name']} lacks edge machines for site {site['name']}")
                site["hosts"], unused = unused[: site["nodes"]], unused[site["nodes"] :]


def plan_machines(machines: dict, nodes: list[dict]) -> dict[str, dict]:
    plans = {}
    for region, names_by_kind in machines.items():
        for kind, names in names_by_kind.items():
            for index, name in enumerate(names):
                own_nodes = [node for node in nodes if node["peer_address"].rsplit(":", 1)[0] == name]
                shard = []
                if kind == "hosts":
                    shard = ["--sites", region, "--shard", f"{index}/{len(names)}"]
                elif kind == "edges" and own_nodes:
                    shard = ["--sites", own_nodes[0]["name"], "--handover-port", str(HANDOVER_PORT)]
                own_nodes = [{key: node[key] for key in ("name", "site", "admin_url")} for node in own_nodes]
                plans[name] = {"region": region, "kind": kind, "nodes": own_nodes, "shard": shard, "faults": []}
    next(plan for plan in plans.values() if plan["kind"] == "hosts")["shard"].append("--coordinate")
    return plans


def add_fault(plans: dict[str, dict], fault: dict, cap_kbps: float | None) -> None:
    target_kind, target = fault["target"].split("/")
    at_seconds, length_seconds = parse_seconds(fault["at"]), parse_seconds(fault["for"])
    if fault["kind"] == "kill" and target_kind == "site" and not length_seconds:
        for plan in plans.values():
            if any(node["site"] == target for node in plan["nodes"]):
                plan["faults"].append({"kind": "freeze" if fault.get("silent") else "kill", "at": at_seconds})
    elif cap_kbps and target_kind == "region" and length_seconds and fault.keys() <= {"at", "for", "kind", "target", "mbps", "audio_multiple"}:
        inside = {name: plan for name, plan in plans.items() if plan["region"] == target}
        for kind, share in (("regional", REGIONAL_CAP_SHARE), ("edges", 1 - REGIONAL_CAP_SHARE)):
            capped = [plan for plan in inside.values() if plan["kind"] == kind]
            for plan in capped:
                kbps = round(cap_kbps * share / len(capped))
                plan["faults"].append({"kind": "cap", "at": at_seconds, "for": length_seconds, "kbps": kbps, "exempt": list(inside)})
    else:
        raise SystemExit(f"fault {fault} is neither the permanent loss of a site nor a temporary cap on a region")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("scenario")
    parser.add_argument("machines", metavar="MACHINES.json", type=pathlib.Path)
    parser.add_argument("output_directory", type=pathlib.Path)
    parser.add_argument("--livedge", default="livedge", help="the binary")
    parser.add_argument("--set", action="append", default=[], metavar="KEY=VALUE", help="a key of every node.yaml")
    arguments = parser.parse_args()
    directory, machines = arguments.output_directory, json.loads(arguments.machines.read_text())
    resolved = subprocess.run([arguments.livedge, "bench", arguments.scenario, "--dry-run"], check=True, stdout=subprocess.PIPE, text=True).stdout
    scenario = yaml.safe_load(resolved)

    directory.mkdir(parents=True)
    shutil.copy(arguments.scenario, directory)
    if topology_file := yaml.safe_load(pathlib.Path(arguments.scenario).read_text()).get("topology_file"):
        (directory / topology_file).parent.mkdir(exist_ok=True)
        shutil.copy(pathlib.Path(arguments.scenario).parent / topology_file, directory / topology_file)
    assign_hosts(scenario["topology"], machines)
    (directory / "topology.yaml").write_text(yaml.safe_dump(scenario["topology"]))
    initialize = [arguments.livedge, "init", directory / "topology.yaml", "--output-dir", directory / "cluster", "--expose-admin"]
    subprocess.run(initialize, check=True, stdout=subprocess.DEVNULL)
    for path in directory.glob("cluster/nodes/*/node.yaml"):
        path.write_text(yaml.safe_dump(yaml.safe_load(path.read_text()) | dict(setting.split("=", 1) for setting in arguments.set)))

    plans = plan_machines(machines, json.loads((directory / "cluster/cluster.json").read_text())["nodes"])
    caps = {int(index): float(kbps) for index, kbps in re.findall(r"^# faults\[(\d+)\] caps its links at (\d+) kbit/s", resolved, re.MULTILINE)}
    for index, fault in enumerate(scenario.get("faults") or []):
        add_fault(plans, fault, caps.get(index))
    times = {key: parse_seconds(scenario[key]) for key in ("warmup", "duration")}
    (directory / "plan.json").write_text(json.dumps({"scenario": pathlib.Path(arguments.scenario).name, **times, "machines": plans}))


if __name__ == "__main__":
    main()
