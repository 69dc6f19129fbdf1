#!/usr/bin/env python3
"""Sums up nights on real machines: report.py BYTES MBIT NIGHT FOLDER..., with a folder of logs for each machine."""
import json
import math
import sys
from collections import Counter
from pathlib import Path
from statistics import median

size, mbit, night = int(sys.argv[1]), float(sys.argv[2]), sys.argv[3]
folders = [Path(folder, night) for folder in sys.argv[4:]]
CHUNK = 620000
floor = size * 8 / (mbit * 1e6) * 1500 / 1448  # one copy, with its IP and TCP headers


def lines(name):
    return [(f / name).read_text().splitlines() for f in folders if (f / name).exists()]


(truth,) = {text[0].split()[0] for text in lines("truth")}
reads = Counter()
for text in lines("meter"):
    for account in map(json.loads, text):
        reads[account["reader"]] += account["chunks"]

peers = []
for text in lines("events"):
    peer = {"starts": [], "done": math.inf, "sum": None}
    for at, what, *rest in map(str.split, text):
        if what == "started":
            peer["starts"].append(float(at))
            peer["name"], peer["part"], peer["control"] = rest
        elif what == "sum":
            peer["sum"] = rest[0]
        elif '"event":"done"' in what:
            peer["done"] = float(at)
    if not night.startswith("crash") or peer["part"] == "liar":
        peer["part"] = "peer"
    peers.append(peer)

liars = len(lines("liar.log"))
share = math.ceil(size / CHUNK) / (1 - (0.375 if liars else 0.3)) / (len(peers) + liars)
began = min(p["starts"][0] for p in peers)
print(f"{night}: floor {floor:.1f} s; starts within {max(p['starts'][0] for p in peers) - began:.1f} s; {liars} liars;",
      f"congestion control {dict(Counter(p['control'] for p in peers))}; {sum(reads.values()) * CHUNK / size:.2f} copies read")
for part in sorted({p["part"] for p in peers}):
    group = [p for p in peers if p["part"] == part]
    times, shares = [(p["done"] - began) / floor for p in group], [reads[p["name"]] / share for p in group]
    print(f"  {len(group):3} {part:7} {sum(p['sum'] == truth for p in group):3} exact; over floor: median {median(times):.2f},",
          f"worst {max(times):.2f}; shares: median {median(shares):.2f}, worst {max(shares):.2f}")
    if part == "power":
        back = min(p["starts"][-1] for p in group)
        before = Counter()
        for text in lines("readings"):
            last = [line for line in text if float(line.split()[0]) < back - 1][-1]
            before.update({name: bill["chunks"] for name, bill in json.loads(last.split()[1])["readers"].items()})
        print(f"      started again at {back - began:.0f} s, having read at most {max(before[p['name']] for p in group) / share:.2f} shares")
wrong = [p["name"] for p in peers if p["done"] < math.inf and p["sum"] != truth]
sys.exit(f"WRONG OR UNCHECKED COPIES: {wrong}" if wrong else 0)
