#!/usr/bin/env python3
"""Says where the time went in the nights that agents.py played. LOGS has a folder of logs for each machine.

Cells with three figures give the seconds from the move of the pointer until half, 90% and all of the agents had got that far.
The shares give each machine's busiest resource its part of each quarter of a second, and the rest to what its agents were waiting for.
"""
import argparse
import json
import math
from collections import Counter
from pathlib import Path

COUNTERS = "t busy idle steal own mib rx tx read written reads writes disk_ms cores".split()
parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
parser.add_argument("logs", type=Path, metavar="LOGS")
parser.add_argument("--link", type=float, default=600, help="each machine's link, in Mbit/s")
parser.add_argument("--run", default="*")
parser.add_argument("--trace", action="store_true", help="also print the fleet's use of each resource, second by second")
args = parser.parse_args()


def entries(file):
    return [json.loads(line) for line in open(file) if line.endswith("\n")] if file.exists() else []


def rank(values, fraction):
    return sorted(values)[max(math.ceil(fraction * len(values)) - 1, 0)]


def spread(values, form=".1f"):
    values = [value for value in values if value is not None]
    return ", ".join(format(rank(values, fraction), form) for fraction in (0.5, 0.9, 1)) if values else "none"


def shares(seconds):
    return ", ".join(f"{what} {part / seconds.total():.0%}" for what, part in seconds.most_common() if part >= seconds.total() / 200)


class Machine:
    def __init__(self, folder):
        self.name, self.timeline = folder.parent.name, entries(folder / "timeline")
        self.agents = [entries(file) for file in sorted(folder.glob("*-*.jsonl"))]
        self.counters = [dict(zip(COUNTERS, map(float, line.split()))) for line in open(folder / "counters") if line.endswith("\n")]


class Night:
    """One machine's part of a night. Only its first agent logs when it held every piece, so that stands for all of them."""

    def __init__(self, machine, began, end, release):
        self.machine, self.began = machine, began
        self.events = [[event for event in events if began <= event["t"] < end] for events in machine.agents]
        self.timeline = [entry for entry in machine.timeline if began <= entry["t"] < end]
        self.starts, self.dones, self.switches = self.first("start"), self.first("done"), self.first("switched", release=release)
        self.held = next((entry["t"] - began for entry in self.timeline if entry.get("mark") == "complete"), None)
        self.end = max((switch["t"] - began for switch in self.switches if switch), default=0)
        earlier = [[event["cpu"] for event in events if event["t"] < began and "cpu" in event][-1:] for events in machine.agents]
        self.cpu = [(start["cpu"] - sum(before), switch["cpu"] - start["cpu"]) for before, start, switch in zip(earlier, self.starts, self.switches) if start and switch]

    def first(self, kind, **fields):
        return [next((event for event in events if event["event"] == kind and fields.items() <= event.items()), None) for events in self.events]

    def times(self, events):
        return [event["t"] - self.began for event in events if event]

    def intervals(self, until):
        for before, after in zip(self.machine.counters, self.machine.counters[1:]):
            t, span = before["t"] - self.began, after["t"] - before["t"]
            if 0 <= t < until and span > 0:
                gain = {key: max(after[key] - before[key], 0) for key in COUNTERS}
                yield t, span, gain, {"computing": (gain["busy"] + gain["steal"]) / max(gain["busy"] + gain["idle"] + gain["steal"], 1),
                                      "sending or receiving": max(gain["rx"], gain["tx"]) * 8 / 1000 / span / args.link, "on disk": gain["disk_ms"] / 1000 / span}

    def waits_for(self, t):
        if t < rank(self.times(self.starts) or [0], 0.5):
            return "the job to start"
        return "pieces" if self.held and t < self.held else "the read-back and the switch"

    def spent(self, until=math.inf):
        seconds = Counter()
        for t, span, _, use in self.intervals(min(until, self.end)):
            busiest = max(use, key=use.get)
            seconds[busiest] += span * min(use[busiest], 1)
            seconds["waiting for " + self.waits_for(t)] += span * max(1 - use[busiest], 0)
        return seconds

    def total(self, *keys):
        return sum(gain[key] for _, _, gain, _ in self.intervals(self.end) for key in keys)


def report(pointed, waited, nights, flags):
    def everywhere(events):
        return [t for night in nights for t in night.times(getattr(night, events))]

    events, switched = [event for night in nights for agent in night.events for event in agent], everywhere("switches")
    print(f"\n## {pointed['build']}, {'roster' if pointed['roster'] else 'join'}, {pointed['bytes'] / 1e6:.0f} MB, {pointed['pointed']} {flags}")
    if not switched:
        return
    print(f"{len(switched)} switched: {spread(switched)}. Started {spread(everywhere('starts'))}; held {spread(night.held for night in nights)}; done {spread(everywhere('dones'))}.")
    print("Exact:", dict(Counter(event["exact"] for event in events if event["event"] == "checked")),
          "MiB:", spread((max(event.get("mib", 0) for event in agent) for night in nights for agent in night.events if agent), "d"))
    if waited:
        bill, after = Counter(waited["bill"]) - Counter(pointed["bill"]), waited["t"] - pointed["t"]
        print(f"Billed {bill.total():,} chunks: {dict(bill)}. status exited with {waited['exit']} after {after:.1f} s, before {sum(t > after + 0.5 for t in switched)} switches.")
    mark = rank(switched, 0.9)
    print("Up to the 90% mark:", shares(sum((night.spent(mark) for night in nights), Counter())))
    print("Core-seconds of an agent, since the last night:", spread(cpu[0] for night in nights for cpu in night.cpu), "until the start, and",
          spread(cpu[1] for night in nights for cpu in night.cpu), "after it. Of a machine:", spread(night.total("busy") / 100 for night in nights),
          "and stolen", spread(night.total("steal") / 100 for night in nights))
    print("MB of a machine:", "; ".join(f"{key} {spread((night.total(key) / 1000 for night in nights), '.0f')}" for key in ("rx", "read", "written")),
          "Disk operations:", spread((night.total("reads", "writes") for night in nights), ".0f"))
    for kind in "peer", "vault":
        buckets = sum((Counter(entry.get("took", {}).get(kind, {})) for night in nights for entry in night.timeline), Counter())
        if took := [2 ** (int(bucket) / 4) / 1000 for bucket in buckets.elements()]:
            print(f"Requests, {kind}: typical {rank(took, 0.5):.0f} ms, slowest 1% {rank(took, 0.99):.0f} ms")
    for night in sorted(nights, key=lambda night: -night.end)[:3]:
        print(f"- {night.machine.name}: started {spread(night.times(night.starts))}, held {night.held or 0:.1f}, ended {night.end:.1f};",
              f"{night.total('busy') / 100:.0f} core-seconds and {night.total('steal') / 100:.0f} stolen; {shares(night.spent())}")
    troubles = (event for event in events if event["event"] in ("waiting", "failed", "postponed", "mismatch", "convicted"))
    for (kind, reason), count in Counter((event["event"], "".join(c for c in event.get("reason", "") if not c.isdigit())[:170]) for event in troubles).most_common(4):
        print(f"{count} {kind}: {reason}")
    for second in range(math.ceil(mark) if args.trace else 0):
        uses = [use for night in nights for t, _, _, use in night.intervals(second + 1) if t >= second]
        print(f"{second:4}", *(f"{what} {sum(use[what] for use in uses) / len(uses):4.0%}" for what in uses[0]))


for log in sorted(args.logs.glob(f"*/run{args.run}/nights.jsonl"), key=lambda log: entries(log)[0]["t"]):
    machines, notes = [Machine(file.parent) for file in args.logs.glob(f"*/{log.parent.name}/counters")], entries(log)
    moves = [note for note in notes if "pointed" in note]
    for pointed, end in zip(moves[1:], [move["t"] for move in moves[2:]] + [math.inf]):
        waited = next((note for note in notes if "waited" in note and pointed["t"] <= note["t"] < end), None)
        flags = [event["flags"] for event in machines[0].agents[0] if event["event"] == "launched" and event["t"] < pointed["t"]][-1]
        report(pointed, waited, [Night(machine, pointed["t"], end, pointed["pointed"]) for machine in machines], flags)
