#!/usr/bin/env python3
"""Times a fleet with one peer on each machine, and checks every copy.

Start it with the same arguments on every peer and vault, each with its own --host. The machines' clocks must agree.
The first vault starts the peers together, and prints a line for each run.

Each RUN is a program that takes the arguments of `mete get`, with any further flags: "./mete" or "./mete --nice 0".
Its roster must be in FLEETS/PROGRAM, from `PROGRAM fleet init HOSTS --dir FLEETS/PROGRAM`.

To try a power cut, give one RUN, cut the power of some peers, and start this again on those with --resume.
"""
import argparse
import hashlib
import json
import os
import shutil
import socket
import statistics
import subprocess
import threading
import time

from meetings import Meetings, attend, wait_for

VAULT_PORT, MEETING_PORT, CHUNK = 8400, 8401, 10000

parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
parser.add_argument("runs", nargs="+", metavar="RUN")
parser.add_argument("--hosts", required=True, help="a file with `name host:port region` for each peer")
parser.add_argument("--vaults", required=True, help="REGION=HOST,... with a machine for each region")
parser.add_argument("--host", required=True, help="this machine, as it is named in those")
parser.add_argument("--mete", default="./mete", help="the program that runs the vaults")
parser.add_argument("--fleets", required=True)
parser.add_argument("--work", required=True, help="a folder on the disk to test")
parser.add_argument("--logs", default=".")
parser.add_argument("--bytes", type=int, default=7 * 10**9)
parser.add_argument("--seed", default="1")
parser.add_argument("--limit", type=int, default=120, help="seconds after which a peer is given up")
parser.add_argument("--resume", action="store_true")
args = parser.parse_args()

with open(args.hosts) as lines:
    peers = {address.split(":")[0]: (name, region) for name, address, region in map(str.split, lines)}
vaults = dict(pair.split("=") for pair in args.vaults.split(","))
first_vault = next(iter(vaults.values()))
data = ["--generate", str(args.bytes), "--seed", args.seed]


def meet(topic, word=None):
    return attend(first_vault, MEETING_PORT, topic, args.host, word)


def start_time(number):
    return max(meet(f"{number}-start", time.time()).values()) + 1.5


def traffic():
    """Returns the bytes received and sent on the interface that leads to the first vault."""
    route = subprocess.check_output(["ip", "-json", "route", "get", socket.gethostbyname(first_vault)])
    link = subprocess.check_output(["ip", "-json", "-stats", "link", "show", json.loads(route)[0]["dev"]])
    return [json.loads(link)[0]["stats64"][way]["bytes"] for way in ("rx", "tx")]


def be_peer(number, run):
    (name, region), (program, *flags) = peers[args.host], run.split()
    fleet, folder = f"{args.fleets}/{os.path.basename(program)}", f"{args.work}/copy"
    if not args.resume:
        shutil.rmtree(folder, ignore_errors=True)
        os.mkdir(folder)
        os.sync()
        time.sleep(max(0, start_time(number) - time.time()))
    result, before = {"resumed": args.resume}, traffic()
    with open(f"{args.logs}/{number}.log", "a" if args.resume else "w") as log:
        child = subprocess.Popen(
            [program, "get", f"http://{name}:x@{vaults[region]}:{VAULT_PORT}/archive.bin", "--out", f"{folder}/archive.bin",
             "--fleet", f"{fleet}/fleet.json", "--key", f"{fleet}/keys/{name}.key", "--faults", "crash", "--read-twice", "never",
             "--linger", "1h", "--json", *flags], stdout=subprocess.PIPE, stderr=log, text=True)
        limit = threading.Timer(args.limit, child.kill)
        limit.start()
        for line in child.stdout:
            print(f"{time.time():.2f}", line[:300].rstrip(), file=log, flush=True)
            if json.loads(line)["event"] == "done":
                result["done"] = time.time()
                break
        limit.cancel()
    threading.Thread(target=child.stdout.read).start()
    meet(f"{number}-done")
    os.kill(child.pid, 9)
    usage = os.wait4(child.pid, 0)[2]
    result["cpu"], result["mib"] = usage.ru_utime + usage.ru_stime, usage.ru_maxrss // 1024
    result["received"], result["sent"] = ((now - then) / args.bytes for now, then in zip(traffic(), before))
    if "done" in result:
        with open(f"{folder}/archive.bin", "rb") as copy:
            result["sum"] = hashlib.file_digest(copy, "sha256").hexdigest()
    meet(f"{number}-result", result)


def be_vault(number, run, true_sum):
    meter = f"{args.work}/meter.jsonl"
    open(meter, "w").close()
    vault = subprocess.Popen([args.mete, "vault", *data, "--listen", f":{VAULT_PORT}", "--meter", meter],
                             stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
    wait_for(args.host, VAULT_PORT)
    start = start_time(number)
    meet(f"{number}-done")
    vault.terminate()
    vault.wait()
    results = meet(f"{number}-result", json.loads(subprocess.check_output([args.mete, "vault", "meter", meter]))["chunks"])
    if args.host == first_vault:
        report(run, start, results, true_sum)


def report(run, start, results, true_sum):
    with open(f"{args.logs}/results.jsonl", "a") as record:
        print(json.dumps({"run": run, "start": start, "results": results}), file=record)
    steady = [results[host] for host in peers if not results[host]["resumed"]]
    times = [result.get("done", float("inf")) - start for result in steady]
    print(f"{run}: median {statistics.median(times):.1f} s, slowest {max(times):.1f} s of {len(steady)} undisturbed;",
          f"{sum(results[host].get('sum') == true_sum for host in peers)} of {len(peers)} exact;",
          f"read {sum(results[host] for host in vaults.values()) * CHUNK / args.bytes:.2f} copies;",
          f"{statistics.median(result['cpu'] for result in steady) / args.bytes * 1e9:.1f} core-s/GB;",
          f"{max(result['mib'] for result in steady)} MiB", flush=True)


def main():
    true_sum = None
    if args.host == first_vault:
        true_sum = subprocess.check_output([args.mete, "vault", "sum", *data], text=True).split()[0]
        Meetings(MEETING_PORT, len(peers) + len(vaults))
    wait_for(first_vault, MEETING_PORT)
    for number, run in enumerate(args.runs):
        if args.host in peers:
            be_peer(number, run)
        else:
            be_vault(number, run, true_sum)


main()
