#!/usr/bin/env python3
"""Runs one machine's nodes, load and faults of a directory from plan_machines.py, as root on Linux.

Start it on every machine at about the same time. The first machine of the plan tells the others
its clock and the start time. The nodes keep running afterwards, because other machines may still
read parts back: nodes.pid in the output directory has their process IDs.
"""

import argparse
import collections
import contextlib
import gzip
import json
import multiprocessing
import os
import pathlib
import shutil
import signal
import socket
import struct
import subprocess
import threading
import time
import urllib.request

CLOCK_PORT = 7900
CAP_QUEUE_SECONDS = 0.2
PAUSE_PROBE_SECONDS = 0.02
PROFILE_SECONDS = 8
METRIC_PREFIXES = ("livedge_", "process_", "go_gc_duration_seconds_count", "go_sched_gomaxprocs")
# Histograms' buckets are sampled less often, which keeps the output small.
BUCKET_SECONDS = 10


def sleep_until(unix_time: float) -> None:
    time.sleep(max(unix_time - time.time(), 0))


def start_thread(function, *arguments) -> None:
    threading.Thread(target=function, args=arguments, daemon=True).start()


def serve_clock(start_time: int) -> None:
    with socket.socket(type=socket.SOCK_DGRAM) as server:
        server.bind(("", CLOCK_PORT))
        while True:
            request, address = server.recvfrom(8)
            server.sendto(request + struct.pack("dq", time.time(), start_time), address)


def measure_clock(host: str) -> tuple[float, int]:
    """Returns host's clock minus the local one, from the shortest of 12 round trips, and the start time."""
    samples, deadline = [], time.monotonic() + 60
    with socket.socket(type=socket.SOCK_DGRAM) as client:
        client.settimeout(1)
        while len(samples) < 12:
            if time.monotonic() > deadline:
                raise SystemExit(f"{host} does not answer on UDP port {CLOCK_PORT}")
            client.sendto(struct.pack("d", time.time()), (host, CLOCK_PORT))
            with contextlib.suppress(TimeoutError):
                sent_time, remote_time, start_time = struct.unpack("ddq", client.recv(24))
                round_trip = time.time() - sent_time
                samples.append((round_trip, remote_time - sent_time - round_trip / 2))
    return min(samples)[1], start_time


def cap_datagrams(fault: dict, start_time: int) -> None:
    """Limits UDP to and from the machines outside fault["exempt"], in each direction."""
    addresses = [socket.gethostbyname(name) for name in fault["exempt"]]
    routes = [json.loads(subprocess.check_output(["ip", "-j", "route", "get", address]))[0] for address in addresses]
    device = next(route["dev"] for route in routes if route["dev"] != "lo")
    queue_bytes = max(int(fault["kbps"] * 125 * CAP_QUEUE_SECONDS), 1 << 16)
    commands = []
    for shaped, remote_field in ((device, "dst"), ("ifb-cap", "src")):
        commands += [
            f"qdisc add dev {shaped} root handle 1: htb",
            f"class add dev {shaped} parent 1: classid 1:1 htb rate {fault['kbps']}kbit burst 64k cburst 64k quantum 65536",
            f"qdisc add dev {shaped} parent 1:1 bfifo limit {queue_bytes}",
            *(f"filter add dev {shaped} parent 1: protocol ip prio 1 u32 match ip {remote_field} {address} flowid 1:0" for address in addresses),
            f"filter add dev {shaped} parent 1: protocol ip prio 2 u32 match ip protocol 17 0xff flowid 1:1",
        ]
    commands += [
        f"qdisc add dev {device} ingress",
        f"filter add dev {device} parent ffff: protocol ip u32 match ip protocol 17 0xff action mirred egress redirect dev ifb-cap",
    ]
    subprocess.run("ip link add ifb-cap mtu 65000 txqueuelen 10000 up type ifb".split(), check=True)
    sleep_until(start_time + fault["at"])
    subprocess.run(["tc", "-batch", "-"], input="\n".join(commands) + "\n", text=True, check=True)
    sleep_until(start_time + fault["at"] + fault["for"])
    removal = f"class show dev ifb-cap\nqdisc del dev {device} ingress\nqdisc del dev {device} root\n"
    subprocess.run(["tc", "-s", "-batch", "-"], input=removal, text=True, check=True)
    subprocess.run("ip link del ifb-cap".split(), check=True)


def inject_fault(fault: dict, start_time: int, nodes: list[subprocess.Popen], injected: list[dict]) -> None:
    if fault["kind"] == "cap":
        cap_datagrams(fault, start_time)
    else:
        sleep_until(start_time + fault["at"])
        for node in nodes:
            node.send_signal(signal.SIGSTOP if fault["kind"] == "freeze" else signal.SIGKILL)
    injected.append(fault)


def measure_pauses(processor: int, start_time: int, pauses_ms) -> None:
    """Records each second's latest wake-up at real-time priority, which only the kernel or a hypervisor delays."""
    os.sched_setaffinity(0, {processor})
    os.sched_setscheduler(0, os.SCHED_FIFO, os.sched_param(1))
    sleep_until(start_time)
    while (second := int((before := time.time()) - start_time)) < len(pauses_ms):
        time.sleep(PAUSE_PROBE_SECONDS)
        pauses_ms[second] = max(pauses_ms[second], round((time.time() - before - PAUSE_PROBE_SECONDS) * 1000))


def read_machine_counters() -> dict[str, float]:
    """Returns CPU seconds by state and by program, the seconds in which a task waited for a processor or a disk, and the counters of disks and the network."""
    counters, proc, tick_rate = collections.Counter(), pathlib.Path("/proc"), os.sysconf("SC_CLK_TCK")
    for state, ticks in zip(("user", "nice", "system", "idle", "iowait", "irq", "softirq", "steal"), (proc / "stat").read_text().split()[1:]):
        counters[f"cpu.{state}"] = int(ticks) / tick_rate
    for directory in proc.glob("[0-9]*"):
        with contextlib.suppress(OSError):
            if words := (directory / "cmdline").read_text().split("\0")[:-1]:
                program = os.path.basename(words[0])
                fields = (directory / "stat").read_text().rpartition(")")[2].split()
                counters[f"program.{words[1] if program == 'livedge' else program}"] += (int(fields[11]) + int(fields[12])) / tick_rate
    for fields in map(str.split, (proc / "diskstats").read_text().splitlines()):
        counters[f"disk.{fields[2]}.written_mb"], counters[f"disk.{fields[2]}.busy"] = int(fields[9]) * 512 / 1e6, int(fields[12]) / 1000
    for resource in ("cpu", "io"):
        with contextlib.suppress(OSError):
            counters[f"pressure.{resource}"] = int((proc / "pressure" / resource).read_text().split()[4].removeprefix("total=")) / 1e6
    for fields in map(str.split, (proc / "net/dev").read_text().replace(":", " ").splitlines()[2:]):
        counters[f"net.{fields[0]}.sent_mb"], counters[f"net.{fields[0]}.sent_packets"] = int(fields[9]) / 1e6, int(fields[10])
    names, values = [line.split()[1:] for line in (proc / "net/snmp").read_text().splitlines() if line.startswith("Udp:")]
    return counters | collections.Counter({f"udp.{name}": int(value) for name, value in zip(names, values)})


def read_admin(node: dict, path: str, timeout: float) -> bytes:
    try:
        with urllib.request.urlopen(node["admin_url"] + path, timeout=timeout) as response:
            return response.read()
    except OSError:
        return b""


def sample_series(nodes: list[dict], start_time: int, duration: int, interval: int) -> dict[str, dict[int, float]]:
    """Returns each counter and metric at the seconds at which it changed."""
    series, latest, silent_names = collections.defaultdict(dict), {}, set()
    for second in range(0, duration + 1, interval):
        sleep_until(start_time + second)
        values = dict(read_machine_counters())
        for node in nodes:
            if node["name"] in silent_names and second % 30:
                continue
            lines = read_admin(node, "/metrics", 0.3).decode().splitlines()
            silent_names = silent_names - {node["name"]} if lines else silent_names | {node["name"]}
            for name, _, value in (line.rpartition(" ") for line in lines if line.startswith(METRIC_PREFIXES) and ("_bucket" not in line or second % BUCKET_SECONDS == 0)):
                values[node["name"] + "." + name.removeprefix("livedge_").replace('"', "")] = float(value)
        for name, value in values.items():
            if latest.get(name, 0) != value:
                series[name][second], latest[name] = round(value, 3), value
    return series


def save_profile(node: dict, at_time: float, output_directory: pathlib.Path) -> None:
    sleep_until(at_time)
    (output_directory / f"{node['name']}.prof").write_bytes(read_admin(node, f"/debug/pprof/profile?seconds={PROFILE_SECONDS}", 60))


def start_node(arguments: argparse.Namespace, name: str) -> subprocess.Popen:
    directory = shutil.copytree(arguments.directory / "cluster/nodes" / name, arguments.data_directory / name)
    with open(directory / "node.log", "wb") as log:
        return subprocess.Popen([arguments.livedge, "node", "--config", directory / "node.yaml"], stdin=subprocess.DEVNULL, stdout=log, stderr=log)


def run_generator(arguments: argparse.Namespace, plan: dict, start_time: int) -> None:
    machine, output = plan["machines"][arguments.machine], arguments.output_directory
    # The nodes get the first third of the lead time to become ready.
    sleep_until(start_time - plan["warmup"] - arguments.lead_seconds * 2 / 3)
    command = [arguments.livedge, "bench", arguments.directory / plan["scenario"], "--cluster", arguments.directory / "cluster", "--external-faults"]
    command += ["--start-at", time.strftime("%FT%TZ", time.gmtime(start_time)), "--quiet", "--result", output / "result.json", *machine["shard"]]
    if arguments.profile_at is not None:
        command += ["--cpu-profile", output / "generator.prof"]
    # An edge machine has several generator processes, whose idle threads would take processors from each other.
    environment = os.environ | ({"GOMAXPROCS": "2"} if machine["kind"] == "edges" else {})
    with open(output / "generator.log", "wb") as log:
        subprocess.run(command, stdout=log, stderr=log, env=environment, check=True)
    subprocess.run(["xz", output / "result.json"], check=True)


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=pathlib.Path, help="the output of plan_machines.py")
    parser.add_argument("machine", help="this machine's name in the plan")
    parser.add_argument("data_directory", type=pathlib.Path, help="for the nodes' data and logs")
    parser.add_argument("output_directory", type=pathlib.Path, help="for the result, the series and the ends of the logs")
    parser.add_argument("--livedge", default="livedge", help="the binary")
    parser.add_argument("--lead-seconds", type=int, default=30, help="time until the warm-up begins")
    parser.add_argument("--set-clock", action="store_true", help="step the clock to that of the first machine")
    parser.add_argument("--sample-interval", type=int, default=1, help="seconds between samples of counters and metrics")
    parser.add_argument("--profile-at", type=int, help="second at which to take CPU profiles")
    return parser.parse_args()


def main() -> None:
    arguments = parse_arguments()
    plan, output = json.loads((arguments.directory / "plan.json").read_text()), arguments.output_directory
    machine, first_machine, duration = plan["machines"][arguments.machine], next(iter(plan["machines"])), int(plan["duration"])
    output.mkdir(parents=True, exist_ok=True)
    if arguments.machine == first_machine:
        start_thread(serve_clock, int(time.time() + arguments.lead_seconds + plan["warmup"]))
    clock_offset, start_time = measure_clock(first_machine)
    if arguments.set_clock:
        time.clock_settime(time.CLOCK_REALTIME, time.time() + clock_offset)

    pauses_ms = multiprocessing.RawArray("i", duration)
    for processor in os.sched_getaffinity(0):
        multiprocessing.Process(target=measure_pauses, args=(processor, start_time, pauses_ms), daemon=True).start()
    nodes, injected = [start_node(arguments, node["name"]) for node in machine["nodes"]], []
    (output / "nodes.pid").write_text("".join(f"{node.pid}\n" for node in nodes))
    for fault in machine["faults"]:
        start_thread(inject_fault, fault, start_time, nodes, injected)
    if arguments.profile_at is not None and nodes:
        start_thread(save_profile, machine["nodes"][-1], start_time + arguments.profile_at, output)
    generator = threading.Thread(target=run_generator, args=(arguments, plan, start_time))
    if machine["shard"]:
        generator.start()
    series = sample_series(machine["nodes"], start_time, duration, arguments.sample_interval)
    if machine["shard"]:
        generator.join()

    summary = {"machine": arguments.machine, **machine, "duration": duration, "processors": len(os.sched_getaffinity(0)), "clock_offset": clock_offset}
    (output / "series.json.gz").write_bytes(gzip.compress(json.dumps(summary | {"pauses_ms": list(pauses_ms), "series": series}).encode()))
    for node in machine["nodes"]:
        log = (arguments.data_directory / node["name"] / "node.log").read_bytes()
        (output / f"{node['name']}.log.gz").write_bytes(gzip.compress(log[-(1 << 20) :]))
    if len(injected) < len(machine["faults"]) or machine["shard"] and not (output / "result.json.xz").exists():
        raise SystemExit(f"a fault or the generator of {arguments.machine} failed, so the run is invalid")


if __name__ == "__main__":
    main()
