#!/usr/bin/env python3
"""Times a fleet with forgers in it, and no hash, on several machines, and checks every honest copy.

Start it with the same arguments on every machine, each with its own --host. The machines' clocks must agree.
The first machine of the hosts file prints a report for each run.

Each RUN is a number of forgers, a program and any further flags for its `get`: "300 ./mete" or "0 ./mete --exact-reads".
A forger runs the same program on a vault in which a few bits are flipped, so its claims are well formed and signed.
Every machine serves both vaults to the next one of its region, so that reads cross the reader's link.
This script shapes no link. Cap each machine at --mbit times its number of peers.
"""
import argparse
import hashlib
import json
import os
import random
import shutil
import signal
import subprocess
import threading
import time

from meetings import Meetings, attend, wait_for

TRUE_PORT, MEETING_PORT, FORGED_PORT = 8400, 8401, 8402
PERCENTS = (10, 50, 85, 95, 99)

parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
parser.add_argument("runs", nargs="+", metavar="RUN")
parser.add_argument("--hosts", required=True, help="a file with `name host:port region` for each peer")
parser.add_argument("--fleet", required=True, help="the folder from `mete fleet init HOSTS`")
parser.add_argument("--host", required=True, help="this machine, as it is named in the hosts file")
parser.add_argument("--lab", default="./mete-lab", help="the program that runs the vaults")
parser.add_argument("--work", required=True, help="a folder for the meter and the copies")
parser.add_argument("--logs", default=".")
parser.add_argument("--bytes", type=int, default=40_000_003)
parser.add_argument("--chunk", type=int, default=500, help="bytes in a chunk")
parser.add_argument("--rate", type=int, default=200, help="chunks a second that the vault gives each reader")
parser.add_argument("--mbit", type=float, default=4, help="each peer's share of its machine's link, which sets the floor")
parser.add_argument("--forge-one-in", type=int, default=2000, help="chunks")
parser.add_argument("--beta", type=float, default=0.375)
parser.add_argument("--seed", type=int, default=1, help="draws the data, the forgeries and the forgers")
parser.add_argument("--limit", type=int, default=300, help="seconds after which a run is given up")
args = parser.parse_args()

with open(args.hosts) as lines:
    peers = {name: (address.split(":")[0], region) for name, address, region in map(str.split, lines)}
regions = dict(peers.values())  # by machine
first = next(iter(regions))
nearby = [machine for machine, region in regions.items() if region == regions[args.host]]
vault_host = nearby[nearby.index(args.host) - 1]
data = ["--generate", str(args.bytes), "--seed", str(args.seed)]


def meet(topic, word=None):
    return attend(first, MEETING_PORT, topic, args.host, word)


def serve(port, command, *flags):
    vault = subprocess.Popen([args.lab, command, *data, *flags, "--listen", f"{args.host}:{port}", "--chunk-size", str(args.chunk), "--rate", str(args.rate)],
                             stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
    wait_for(args.host, port)
    return vault


class Peer:
    def __init__(self, name, forger, command, log):
        self.name, self.copy, self.began = name, f"{args.work}/copies/{name}/archive.bin", time.time()
        self.result, self.ended = {"forger": forger, "convicted": 0, "at": {}}, threading.Event()
        os.makedirs(os.path.dirname(self.copy))
        self.log, self.errors = open(log, "w"), open(f"{args.work}/copies/{name}.log", "w+")
        self.child = subprocess.Popen(
            [command[0], "get", f"http://{name}:x@{vault_host}:{FORGED_PORT if forger else TRUE_PORT}/archive.bin", "--out", self.copy,
             "--fleet", f"{args.fleet}/fleet.json", "--key", f"{args.fleet}/keys/{name}.key", "--faults", "byzantine", "--beta", str(args.beta),
             "--chunk-size", str(args.chunk), "--read-twice", "never", "--linger", "1h", "--json", *command[1:]],
            stdout=subprocess.PIPE, stderr=self.errors, text=True, env={**os.environ, "GOMAXPROCS": "2"})
        self.follower = threading.Thread(target=self.follow)
        self.follower.start()

    def follow(self):
        """Notes when the peer reached each stage."""
        at, reads = self.result["at"], 0
        for line in self.child.stdout:
            if not line.endswith("\n"):
                break  # torn by the kill
            event, now = json.loads(line), round(time.time() - self.began, 1)
            if event["event"] == "convicted":
                self.result["convicted"] += 1
                at["last conviction"] = now
            elif event["event"] != "saved":
                print(now, line[:200].rstrip(), file=self.log, flush=True)
            if event["event"] == "progress":
                for percent in PERCENTS:
                    if event.get("held_bytes", 0) >= args.bytes * percent / 100:
                        at.setdefault(f"holds {percent}%", now)
                if event.get("reads", 0) > reads:
                    reads, at["last read"] = event["reads"], now
            if event["event"] == "done":
                for stage in [f"holds {percent}%" for percent in PERCENTS] + ["done"]:
                    at.setdefault(stage, now)
                self.ended.set()
        self.ended.set()

    def close(self):
        os.kill(self.child.pid, signal.SIGKILL)
        usage = os.wait4(self.child.pid, 0)[2]
        self.follower.join()
        with self.log, self.errors:
            self.errors.seek(0)
            self.log.writelines(line for line in self.errors if "convicted a liar" not in line)  # there are hundreds of those
        self.result["core-seconds"], self.result["MiB"] = round(usage.ru_utime + usage.ru_stime, 2), usage.ru_maxrss // 1024
        if "done" in self.result["at"]:
            with open(self.copy, "rb") as copy:
                self.result["sum"] = hashlib.sha256(copy.read()).hexdigest()
        return self.result


def ticks():
    """Returns this machine's processor time so far: all, idle and stolen."""
    with open("/proc/stat") as stat:
        counts = [int(count) for count in stat.readline().split()[1:9]]
    return sum(counts), counts[3] + counts[4], counts[7]


def play(number, run):
    count, *command = run.split()
    forgers = set(random.Random(args.seed).sample(list(peers), int(count)))
    shutil.rmtree(f"{args.work}/copies", ignore_errors=True)
    meter = f"{args.work}/meter.jsonl"
    open(meter, "w").close()
    vaults = serve(TRUE_PORT, "vault", "--meter", meter), serve(FORGED_PORT, "forgery", "--one-in", str(args.forge_one_in))
    said = meet(f"{number}-start", (time.time(), subprocess.check_output([command[0], "fleet", "seed"], text=True).strip()))
    start = max(clock for clock, _ in said.values()) + 1.5
    time.sleep(max(0, start - time.time()))
    before = ticks()
    here = [Peer(name, name in forgers, [*command, "--seed", said[first][1]], f"{args.logs}/{number}-{name}.log")
            for name, (machine, _) in peers.items() if machine == args.host]
    for peer in here:
        if not peer.result["forger"]:
            peer.ended.wait(max(0, start + args.limit - time.time()))
    meet(f"{number}-done")
    total, idle, stolen = (now - then for now, then in zip(ticks(), before))
    for peer in here:  # so that none reacts to the others' end
        os.kill(peer.child.pid, signal.SIGSTOP)
    for vault in vaults:
        vault.terminate()
        vault.wait()
    bills = json.loads(subprocess.check_output([args.lab, "vault", "meter", meter]))["readers"]
    result = {"peers": {peer.name: peer.close() for peer in here}, "bills": {name: bill["chunks"] for name, bill in bills.items()},
              "busy": 100 * (total - idle - stolen) / total, "stolen": 100 * stolen / total}
    return meet(f"{number}-result", result)


def row(title, values):
    values = sorted(values)
    if values:
        print(f"  {title:24}{len(values):5}" + "".join(f"{values[int(part * (len(values) - 1))]:9.1f}" for part in (0, 0.5, 0.9, 1)))


def report(run, machines, true_sum):
    with open(f"{args.logs}/results.jsonl", "a") as record:
        print(json.dumps({"run": run, "machines": machines}), file=record)
    results = {name: result for machine in machines.values() for name, result in machine["peers"].items()}
    bills = {name: chunks for machine in machines.values() for name, chunks in machine["bills"].items()}
    honest = {name: result for name, result in results.items() if not result["forger"]}
    exact = sum(result.get("sum") == true_sum for result in honest.values())
    wrong = sum(result.get("sum", true_sum) != true_sum for result in honest.values())
    slowest = max(result["at"].get("done", float("inf")) for result in honest.values())
    floor, share = args.bytes * 8 / args.mbit / 1e6, args.bytes / args.chunk / ((1 - args.beta) * len(peers))
    print(f"{run}: {exact} of {len(honest)} honest copies exact, {wrong} wrong; slowest {slowest:.1f} s, or {slowest / floor:.2f} floors of {floor:.0f} s")
    print(f"  {'':24}{'count':>5}{'least':>9}{'median':>9}{'90%':>9}{'most':>9}")
    for stage in "last conviction", "last read", *(f"holds {percent}%" for percent in PERCENTS), "done":
        row(f"{stage}, s", [result["at"][stage] for result in honest.values() if stage in result["at"]])
    row("shares billed", [bills.get(name, 0) / share for name in honest])
    for figure in "convicted", "MiB", "core-seconds":
        row(figure, [result[figure] for result in honest.values()])
    row("forgers' core-seconds", [result["core-seconds"] for result in results.values() if result["forger"]])
    for figure in "busy", "stolen":
        row(f"machines {figure}, %", [machine[figure] for machine in machines.values()])
    print(end="", flush=True)


def main():
    true_sum = subprocess.check_output([args.lab, "vault", "sum", *data], text=True).split()[0]
    if args.host == first:
        Meetings(MEETING_PORT, len(regions))
    wait_for(first, MEETING_PORT)
    for number, run in enumerate(args.runs):
        machines = play(number, run)
        if args.host == first:
            report(run, machines, true_sum)


main()
