#!/usr/bin/env python3
"""Plays the README's nightly sync on hundreds of agents, several to a machine. agents-report.py turns the logs into tables.

Each step is one command, which you run on the vault or on all machines, in any way that you like. The machines' clocks must agree.

    roster HOSTS        once, before the kit is copied: make a secret, and a roster from a line "HOST REGION" for each machine
    prepare             on the vault: make the trees, publish r0 in a new repository, and start serving
    nights NAME...      on the vault: for each tree in turn, publish it or point the fleet at it again, and run `status --wait`
    burst NAME...       on the vault: the same, but four seconds apart, and with one wait at the end
    start HOST REGION   on a machine: start its agents
    check NAME          on a machine: hash each agent's copy, and compare that with the vault's hash
    stop                on a machine: stop the agents
    clear               on a machine: kill the agents, and delete their copies
    pack FILE           anywhere: put the logs in FILE, which is a .tar.xz

r0 is tiny, r1 is new throughout, and each later tree changes 1% of the one before. The kit has a folder for each --build, with its mete and mete-lab.
The first agent of each machine runs mete-lab, which also logs its requests. Give each run of prepare a new --run, and the other steps the same one.
"""
import argparse
import json
import os
import random
import shutil
import signal
import subprocess
import sys
import threading
import time
from collections import Counter
from pathlib import Path

import rig

parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
parser.add_argument("step")
parser.add_argument("words", nargs="*")
parser.add_argument("--kit", type=Path, default=Path(__file__).resolve().parent)
parser.add_argument("--build", default="new")
parser.add_argument("--run", type=int, default=0)
parser.add_argument("--vault", help="the vault's host")
parser.add_argument("--work", type=Path, help="a folder on the disk to test")
parser.add_argument("--logs", type=Path, help="a folder that is not on that disk")
parser.add_argument("--each", type=int, default=8, help="agents on each machine")
parser.add_argument("--members", type=int, default=800)
parser.add_argument("--join", default="", help="hosts to join, with commas. With none, the agents use the roster and allow for liars")
parser.add_argument("--bytes", type=int, default=300 * 10**6)
parser.add_argument("--files", type=int, default=10_000)
parser.add_argument("--trees", type=int, default=14)
parser.add_argument("--seed", type=int, default=1)
parser.add_argument("--limit", default="300s", help="how long to wait for a night")
parser.add_argument("--rest", type=float, default=5, help="seconds before each night")
parser.add_argument("--flags", default="", help="further flags for the agents")
args = parser.parse_intermixed_args()
VAULT, FIRST_PORT = f"{args.vault}:{8400 + args.run}", 7946
logs, work = (folder and folder / f"run{args.run}" for folder in (args.logs, args.work))
trees = args.work and args.work / f"trees-{args.seed}-{args.bytes}"


def mete(*words, program="mete"):
    return [str(word) for word in (args.kit / args.build / program, *words)]


def admission(name):
    if args.join:
        return [word for host in args.join.split(",") for word in ("--join", f"{host}:{FIRST_PORT}")] + ["--secret", args.kit / "secret"]
    return ["--fleet", args.kit / "fleet/fleet.json", "--key", args.kit / f"fleet/keys/{name}.key"]


def roster(hosts):
    lines = [f"{host}-{i} {host}:{FIRST_PORT + i} {region}\n" for host, region in map(str.split, open(hosts)) for i in range(args.each)]
    (args.kit / "hosts").write_text("".join(lines))
    subprocess.run(mete("fleet", "init", args.kit / "hosts", "--dir", args.kit / "fleet"), check=True, stdout=subprocess.DEVNULL)
    (args.kit / "secret").write_bytes(subprocess.check_output(mete("fleet", "secret")))
    (args.kit / "secret").chmod(0o600)


def make_trees():
    """Puts a tenth of the bytes in small files, and the rest in 60 large ones. A change rewrites 1% of the small ones, and 20 places in the largest."""
    draw = random.Random(args.seed)

    def write(path, size):
        path.parent.mkdir(parents=True, exist_ok=True)
        path.unlink(missing_ok=True)
        path.write_bytes(b"".join(draw.randbytes(min(1 << 24, size - at)) for at in range(0, size, 1 << 24)))

    small = [int(draw.lognormvariate(0, 1.2) * args.bytes / 20 / args.files) + 1 for _ in range(args.files)]
    weights = [1 / rank**1.2 for rank in range(1, 61)]
    large = [int((args.bytes - sum(small)) * weight / sum(weights)) for weight in weights]
    write(trees / "r0/small/0/0", 100)
    for number, size in enumerate(large):
        write(trees / f"r1/large/{number:02}", size)
    for release in range(1, args.trees):
        tree = trees / f"r{release}"
        if release > 1:
            shutil.copytree(trees / f"r{release - 1}", tree, copy_function=os.link)
            data, edit = bytearray((tree / "large/00").read_bytes()), args.bytes * 9 // 1000 // 20
            for place in range(20):
                at = place * (large[0] // 20) + draw.randrange(large[0] // 20 - edit)
                data[at:at + edit] = draw.randbytes(edit)
            (tree / "large/00").unlink()
            (tree / "large/00").write_bytes(data)
        for number in draw.sample(range(args.files), args.files // 100) if release > 1 else range(args.files):
            write(tree / f"small/{number % 100}/{number}", small[number])
    for tree in list(trees.iterdir()):
        tree.with_suffix(".sha256").write_text(rig.tree_hash(tree))


def prepare():
    if not trees.exists():
        make_trees()
    (work / "served").mkdir()
    for file in trees.glob("*.sha256"):
        shutil.copy(file, work / "served")
    subprocess.Popen(mete("vault", work / "served", "--listen", f":{8400 + args.run}", "--rate", 2000, "--meter", work / "meter"),
                     stdout=subprocess.DEVNULL, stderr=open(logs / "vault.log", "a"))
    time.sleep(1)
    point("r0")


def bill():
    readers = json.loads(subprocess.check_output(mete("vault", "meter", work / "meter")))["readers"] or {}
    kinds = Counter()
    for reader, account in readers.items():
        for file, chunks in account["files"].items():
            kinds["data" if "/data/" in file else "pointer" if file.endswith(".json") else "seal"] += chunks * (reader != "rig")
    return kinds


def point(name):
    before, repository = bill(), work / "served/repo"
    subprocess.run(mete("publish", trees / name, f"{repository}/", "--as", name, "--peers", args.members), check=True, capture_output=True)
    moved = (repository / "mete-repository.json").stat().st_ctime
    rig.note(logs / "nights.jsonl", t=moved, pointed=name, bill=before, build=args.build, roster=not args.join, bytes=args.bytes)


def wait(name):
    began, first = time.time(), (args.kit / "hosts").read_text().split()[0]
    ended = subprocess.run(mete("status", *admission(first), "--wait", args.limit), capture_output=True, text=True)
    rig.note(logs / "nights.jsonl", waited=name, exit=ended.returncode, said=(ended.stdout + ended.stderr)[-3000:], t=time.time(), bill=bill())
    print(f"{name}: status exited with {ended.returncode} after {time.time() - began:.1f} s", flush=True)
    if ended.returncode:
        sys.exit(ended.stdout[:1500] + ended.stderr[-500:])


def nights(*names):
    for name in names:
        if name != "r0":
            time.sleep(args.rest)
            point(name)
        wait(name)


def burst(*names):
    for name in names:
        time.sleep(4)
        point(name)
    wait(names[-1])


def use(pid):
    own, status = Path(f"/proc/{pid}/stat").read_text().rsplit(")", 1)[1].split(), Path(f"/proc/{pid}/status").read_text()
    return {"cpu": (int(own[11]) + int(own[12])) / 100, "mib": int(status.split("VmHWM:")[1].split()[0]) >> 10}


def follow(host, number, region):
    """Runs one agent, and logs its events with the processor time and the peak of memory so far."""
    name = f"{host}-{number}"
    log = logs / f"{name}.jsonl"
    place = ["--members", args.members, "--region", region, "--faults", "crash", "--listen", f":{FIRST_PORT + number}"] if args.join else ["--faults", "byzantine"]
    timeline = [] if number else ["--timeline", logs / "timeline"]
    command = mete("agent", f"http://{name}:x@{VAULT}/repo/", "--release", "current", "--out", work / name, "--hard-links", "--json",
                   *admission(name), *place, *timeline, *args.flags.split(), program="mete-lab" if timeline else "mete")
    child = subprocess.Popen(["unshare", "--uts", "sh", "-c", 'hostname "$0" && exec "$@"', name, *command],
                             stdout=subprocess.PIPE, stderr=open(logs / f"{name}.log", "a"), text=True)
    rig.note(log, event="launched", pid=child.pid, region=region, flags=args.flags)
    if not number:
        threading.Thread(target=rig.sample_machine, args=(logs / "counters", work, args.vault, child, 0.25), daemon=True).start()
    for line in child.stdout:
        now, event = round(time.time(), 3), json.loads(line)
        if event["event"] == "saved":
            continue
        if event["event"] == "switched":
            event["release"] = json.loads((work / name / "history.jsonl").read_text().splitlines()[-1]).get("release")
        try:
            event |= use(child.pid)
        except IndexError:  # it has just ended
            pass
        rig.note(log, t=now, **event)
    rig.note(log, event="exited", status=child.wait())


def start(host, region):
    if not os.environ.get("AGENTS_WATCH"):
        return subprocess.Popen([sys.executable, *sys.orig_argv[1:]], env={**os.environ, "AGENTS_WATCH": "1"},
                                stdout=subprocess.DEVNULL, stderr=open(logs / "rig.log", "a"))
    for number in range(args.each):
        threading.Thread(target=follow, args=(host, number, region)).start()


def check(name):
    wanted, wrong = rig.ask_vault(VAULT, f"{name}.sha256").decode(), []
    for log in sorted(logs.glob("*-*.jsonl")):
        exact = rig.tree_hash((work / log.stem / "current").resolve()) == wanted
        rig.note(log, event="checked", release=name, exact=exact)
        wrong += [] if exact else [log.stem]
    sys.exit(f"not {name}: {' '.join(wrong)}" if wrong else 0)


def running():
    for log in logs.glob("*-*.jsonl"):
        last = [event for event in map(json.loads, open(log)) if event["event"] in ("launched", "exited")][-1]
        try:
            if last["event"] == "launched" and str(work) in Path(f"/proc/{last['pid']}/cmdline").read_text():
                yield last["pid"]
        except OSError:  # it has ended
            pass


def stop(how=signal.SIGTERM):
    for pid in running():
        os.kill(pid, how)
    while any(running()):
        time.sleep(0.2)


def clear():
    stop(signal.SIGKILL)
    shutil.rmtree(work)


def pack(file):
    subprocess.run(["tar", "--warning=no-file-changed", "-C", args.logs, "-cJf", file, "."])


for made in filter(None, (work, logs)):
    made.mkdir(parents=True, exist_ok=True)
{step.__name__: step for step in (roster, prepare, nights, burst, start, check, stop, clear, pack)}[args.step](*args.words)
