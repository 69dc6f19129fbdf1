#!/usr/bin/env python3
"""Plays nights on a fleet with one peer on each machine. nights-report.py turns the logs into tables.

Each step is one command, which you run on the vault or on all peers, in any way that you like. The machines' clocks must agree.
Caps on links and disks, and any faults, are yours to set between the steps.

    init HOSTS           once, before the kit is copied to the machines: make the rosters
    prepare              on the vault: make the releases, publish them for every program, and start serving
    switch PROGRAM N     on the vault: point that program's fleet at release N
    start PROGRAM NAME   on a peer: start following the vault, as NAME. After a power cut, run it again
    await PROGRAM N      on a peer: wait until it has release N
    check PROGRAM N      on a peer: hash its copy from the disk, and compare that with the vault's hash
    clear                on a peer: stop the program, and delete its copies
    pack FILE            anywhere: put the logs in FILE, which is a .tar.xz

Release 0 is two tiny files, so that the fleet is idle when a night begins. Release 1 is a tree of new data, and releases 2 and 3 each change 1% of it.
PROGRAM is mete, old or torrent. The kit is a folder with mete-lab and rig.py. To run the rivals, add an earlier mete as old, and torrent.py.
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
from pathlib import Path

import rig

PORT, RELEASES, SMALL_FILES = 8400, 4, 1000

parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
parser.add_argument("step")
parser.add_argument("words", nargs="*")
parser.add_argument("--kit", type=Path, default=Path(__file__).resolve().parent)
parser.add_argument("--vault", help="the vault's host")
parser.add_argument("--work", type=Path, help="a folder on the disk to test")
parser.add_argument("--logs", type=Path, help="a folder that is not on that disk")
parser.add_argument("--bytes", type=int, default=3 * 10**9)
parser.add_argument("--seed", type=int, default=1)
parser.add_argument("--rate", default="2000", help="the vault's throttle, in chunks a second for each reader")
parser.add_argument("--limit", type=int, default=300, help="seconds after which await gives up")
parser.add_argument("--flags", default="", help="further flags for the program, or with prepare for mete publish")
args = parser.parse_intermixed_args()
mete, old, torrent = [args.kit / "mete-lab"], [args.kit / "old"], [sys.executable, args.kit / "torrent.py"]
rivals = (args.kit / "old").exists()


def run(*command):
    subprocess.run([str(word) for word in command], check=True, stdout=subprocess.DEVNULL)


def note(log, **fields):
    rig.note(args.logs / log, **fields)


def init(hosts):
    shutil.copy(hosts, args.kit / "hosts")
    run(*mete, "fleet", "init", hosts, "--dir", args.kit / "fleet-mete")
    if rivals:
        run(*old, "fleet", "init", hosts, "--dir", args.kit / "fleet-old")


def make_releases(trees):
    """Makes a tree like a reference archive: most bytes are in a few files, and most files are small."""
    draw = random.Random(args.seed)

    def write(path, size):
        path.parent.mkdir(parents=True, exist_ok=True)
        path.unlink(missing_ok=True)
        with open(path, "wb") as file:
            for at in range(0, size, 1 << 24):
                file.write(draw.randbytes(min(1 << 24, size - at)))

    write(trees[0] / "small/0/0", 100)
    write(trees[0] / "small/1/1", 100)
    small = [int(draw.lognormvariate(0, 1.2) * args.bytes / 200_000) for _ in range(SMALL_FILES)]
    weights = [1 / rank**1.2 for rank in range(1, 61)]
    large = [int((args.bytes - sum(small)) * weight / sum(weights)) for weight in weights]
    for number, size in enumerate(large):
        write(trees[1] / f"large/{number:02}", size)
    for number, size in enumerate(small):
        write(trees[1] / f"small/{number % 20}/{number}", size)

    # A hundredth of the bytes change: the last large file and ten small ones are replaced, and the largest is overwritten in twenty places.
    for last, tree in zip(trees[1:], trees[2:]):
        shutil.copytree(last, tree, copy_function=os.link)
        write(tree / "large/59", large[-1])
        replaced = draw.sample(range(SMALL_FILES), 10)
        for number in replaced:
            write(tree / f"small/{number % 20}/{number}", small[number])
        (tree / "large/00").unlink()
        shutil.copyfile(last / "large/00", tree / "large/00")
        edit, stride = (args.bytes // 100 - large[-1] - sum(small[number] for number in replaced)) // 20, large[0] // 20
        with open(tree / "large/00", "r+b") as file:
            for place in range(20):
                file.seek(place * stride + draw.randrange(stride - edit))
                file.write(draw.randbytes(edit))


def prepare():
    trees, served = [args.work / f"trees/{number}" for number in range(RELEASES)], args.work / "served"
    peers = len((args.kit / "hosts").read_text().splitlines())
    make_releases(trees)
    (served / "torrent").mkdir(parents=True)
    (served / "old").mkdir()

    def publish_for_rivals(number):
        if rivals:
            run(*old, "seal", "--from", trees[number], "--out", args.work / f"{number}.seal", "--peers", peers)
            run(*torrent, "make", trees[number], "--out", args.work / f"{number}.torrent")
        (served / f"{number}.sha256").write_text(rig.tree_hash(trees[number]))

    for number, tree in enumerate(trees):
        began = time.time()
        run(*mete, "publish", tree, f"{served}/mete/", "--as", f"r{number}", "--peers", peers, "--no-switch", *args.flags.split())
        note("vault.jsonl", published=number, took=time.time() - began, bytes=args.bytes)
    workers = [threading.Thread(target=publish_for_rivals, args=[number]) for number in range(RELEASES)]
    for worker in workers:
        worker.start()
    for worker in workers:
        worker.join()
    subprocess.Popen([*mete, "vault", served, "--listen", f":{PORT}", "--rate", args.rate, "--meter", args.work / "meter"],
                     stdout=subprocess.DEVNULL, stderr=open(args.logs / "vault.log", "w"))
    time.sleep(1)
    leave_running()
    for program in ("mete", "old", "torrent") if rivals else ("mete",):
        switch(program, "0")


def note_bill(**fields):
    """Notes the chunks billed so far, for the data and for all else, such as seals and pointers."""
    bill = {"data": 0, "other": 0}
    for reader, account in json.loads(subprocess.check_output([*mete, "vault", "meter", args.work / "meter"]))["readers"].items():
        for file, chunks in account["files"].items():
            bill["data" if "/data/" in file or "/tree/" in file else "other"] += chunks * (reader != "rig")
    note("vault.jsonl", **bill, **fields)


def switch(program, number):
    served = args.work / "served" / program
    if program == "mete":
        note_bill(program=program, release=int(number))
        return run(*mete, "release", f"{served}/", f"r{number}")
    shutil.rmtree(served / "tree", ignore_errors=True)
    shutil.copytree(args.work / f"trees/{number}", served / "tree", copy_function=os.link)
    shutil.copyfile(args.work / f"{number}.{'seal' if program == 'old' else 'torrent'}", served / "next")
    note_bill(program=program, release=int(number))
    os.rename(served / "next", served / "pointer")


def sample(child=None):
    rig.sample_machine(args.logs / "counters", args.work, first_other_host(), child)


def note_seal_reads():
    """Notes when each peer begins to read a seal or a torrent, which is when it has noticed that release."""
    counts = {}
    while True:
        for line in (args.work / "meter").read_text().splitlines(True):
            if line.endswith("\n") and ('.seal"' in line or '/pointer"' in line):
                account = json.loads(line)
                if counts.get(key := (account["reader"], account["file"])) != account["chunks"]:
                    counts[key] = account["chunks"]
                    note("seals.jsonl", reader=account["reader"])
        time.sleep(0.1)


def watch_vault():
    threading.Thread(target=note_seal_reads).start()
    sample()


def first_other_host():
    return args.vault if args.step == "start" else (args.kit / "hosts").read_text().split()[1].split(":")[0]


def follow(program, name):
    """Runs the program, and logs its events and the machine's counters until it ends."""
    url, out, fleet = f"http://{name}:x@{args.vault}:{PORT}/{program}", args.work / "copies", args.kit / f"fleet-{program}"
    agent = ["--out", out, "--fleet", fleet / "fleet.json", "--key", fleet / f"keys/{name}.key", "--hard-links", "--json"]
    command = {"mete": [*mete, "agent", f"{url}/", "--release", "current", "--timeline", args.logs / "timeline.jsonl", *agent],
               "old": [*old, "agent", f"{url}/tree/", "--seal", f"{url}/pointer", *agent],
               "torrent": [*torrent, "follow", url, "--hosts", args.kit / "hosts", "--name", name, "--out", out]}[program]
    note("events.jsonl", event="launched", program=program, name=name)
    child = subprocess.Popen([*command, *args.flags.split()], stdout=subprocess.PIPE, stderr=open(args.logs / f"{program}.log", "a"), text=True)
    (args.logs / "pid").write_text(str(child.pid))
    threading.Thread(target=sample, args=[child], daemon=True).start()
    for line in child.stdout:
        if (event := json.loads(line))["event"] not in ("saved", "job"):
            note("events.jsonl", **event)
    note("events.jsonl", event="exited", status=child.wait())


def leave_running(*_):
    subprocess.Popen([sys.executable, *sys.orig_argv[1:]], env={**os.environ, "NIGHTS_WATCH": "1"},
                     stdout=subprocess.DEVNULL, stderr=open(args.logs / "rig.log", "a"))


def copy_of(program):
    return args.work / ("copies/tree" if program == "torrent" else "copies/current")


def await_release(program, number):
    """Waits until the last switch is to a copy that looks like the release. Only check says whether it is."""
    deadline = time.time() + args.limit
    while time.time() < deadline:
        events = [json.loads(line) for line in (args.logs / "events.jsonl").read_text().splitlines(True) if line.endswith("\n")]
        kinds = [event["event"] for event in events if event["event"] in ("switched", "checked", "cleared")]
        if kinds[-1:] == ["switched"] and (copy_of(program) / "large").exists() == (number != "0"):
            return
        time.sleep(0.5)
    sys.exit(f"release {number} has not come")


def drop_caches():
    for path in (f"{folder}/{name}" for folder, _, names in os.walk(args.work) for name in names):
        try:
            file = os.open(path, os.O_RDONLY | os.O_NOFOLLOW)
        except OSError:  # it is a link, or the program has just removed it
            continue
        os.fdatasync(file)
        os.posix_fadvise(file, 0, 0, os.POSIX_FADV_DONTNEED)
        os.close(file)


def check(program, number):
    """Also leaves the page cache empty of the copies, as a day of other work would."""
    drop_caches()
    exact = rig.tree_hash(copy_of(program).resolve()) == rig.ask_vault(f"{args.vault}:{PORT}", f"{number}.sha256").decode()
    drop_caches()
    note("events.jsonl", event="checked", exact=exact, used=shutil.disk_usage(args.work).used)
    sys.exit(0 if exact else "WRONG COPY")


def clear():
    pid = int((args.logs / "pid").read_text())
    try:
        if str(args.work) in Path(f"/proc/{pid}/cmdline").read_text():
            os.kill(pid, signal.SIGKILL)
    except OSError:  # it has ended
        pass
    time.sleep(1)
    shutil.rmtree(args.work / "copies", ignore_errors=True)
    note("events.jsonl", event="cleared")


def pack(file):
    if (args.work / "meter").exists():
        note_bill()
    subprocess.run(["tar", "--warning=no-file-changed", "-C", args.logs, "-cJf", file, "."])


for folder in filter(None, (args.work, args.logs)):
    folder.mkdir(parents=True, exist_ok=True)
if os.environ.get("NIGHTS_WATCH"):  # this is the copy that start or prepare leaves running
    follow(*args.words) if args.step == "start" else watch_vault()
else:
    {"init": init, "prepare": prepare, "switch": switch, "start": leave_running, "await": await_release, "check": check, "clear": clear, "pack": pack}[args.step](*args.words)
