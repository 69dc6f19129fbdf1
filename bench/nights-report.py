#!/usr/bin/env python3
"""Says where the time went in the nights that nights.py played.

LOGS has a folder of logs for each machine. MACHINES has a line for each peer, in the order of the roster:

    name region class link_mbit disk_mib_s

A night counts as faulty if any peer was started again in it. The classes and regions in --disturbed are then left out of the healthy peers.
"""
import argparse
import bisect
import collections
import json
import math
from pathlib import Path

CHUNK, CHANGED, PHASES = 10_000, 0.01, ("noticed", "resolved", "read", "held", "read back", "switched")
COUNTERS = "t busy idle steal own mib rx tx read written reads writes disk_ms cores".split()

parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
parser.add_argument("logs", type=Path, metavar="LOGS")
parser.add_argument("machines", type=Path, metavar="MACHINES")
parser.add_argument("--disturbed", default="", help="classes and regions, with commas between them")
parser.add_argument("--iops", type=float, default=math.inf, help="the cap on each disk's reads, and on its writes, a second")
parser.add_argument("--trace", nargs=2, metavar=("NIGHT", "NAME"), help="print one peer's night, sample by sample")
args = parser.parse_args()


def lines(path):
    return path.read_text().splitlines() if path.exists() else []


class Peer:
    def __init__(self, name, region, kind, mbit, mib):
        self.name, self.region, self.kind, self.link, self.disk = name, region, kind, float(mbit) * 1e6 / 8, float(mib) * 2**20
        folder = args.logs / name
        self.events = [json.loads(line) for line in lines(folder / "events.jsonl")]
        self.timeline = [json.loads(line) for line in lines(folder / "timeline.jsonl")]
        self.counters = [dict(zip(COUNTERS, map(float, line.split()))) for line in lines(folder / "counters")]
        self.seal_reads = [note["t"] for note in seal_reads if note["reader"] == name]


class Sync:
    """One peer's part in one night. Times are in seconds since the pointer moved."""

    def __init__(self, peer, night):
        def within(entries):
            return [{**entry, "t": entry["t"] - night["t"]} for entry in entries if night["t"] - 1 <= entry["t"] < night["end"]]

        def first(entries, key, value):
            return next((entry["t"] for entry in entries if entry.get(key) == value and entry["t"] > 0), math.inf)

        self.peer, self.events, self.counters = peer, within(peer.events), within(peer.counters)
        self.end = first(self.events, "event", "switched")
        self.exact = next((event["exact"] for event in peer.events if event["event"] == "checked" and event["t"] > night["t"] + self.end), False)
        self.restarted = first(self.events, "event", "launched") < self.end
        began = first(within(peer.timeline), "mark", "start")
        self.timeline = [entry for entry in within(peer.timeline) if began <= entry["t"] <= self.end]
        resolved = first(self.events, "event", "start")
        self.phases = dict(zip(PHASES, (
            min([t - night["t"] for t in peer.seal_reads if t > night["t"]] + [resolved]), resolved,
            max([entry["t"] for entry in self.timeline if entry.get("read")] + [resolved]),
            first(self.timeline, "mark", "complete"), first(self.events, "event", "done"), self.end)))
        # Every byte is read back once, and the new ones are received and written. A disk's reads and writes have separate caps.
        self.floor = max(night["new"] / peer.link, night["size"] / peer.disk)

    def intervals(self, until):
        """Yields each interval between two samples, with the share of each resource that was in use, and what the peer was doing."""
        times = [entry["t"] for entry in self.timeline]
        for before, after in zip(self.counters, self.counters[1:]):
            length, span = min(after["t"], until, self.end) - max(before["t"], 0), after["t"] - before["t"]
            if length <= 0 or span > 3:
                continue
            gain = {key: max(after[key] - before[key], 0) for key in COUNTERS}
            ticks = max(gain["busy"] + gain["idle"] + gain["steal"], 1)
            use = {"computing": (gain["busy"] + gain["steal"]) / ticks,
                   "receiving": gain["rx"] * 1000 / span / self.peer.link, "sending": gain["tx"] * 1000 / span / self.peer.link,
                   "on disk": max(max(gain["read"], gain["written"]) * 1000 / self.peer.disk, max(gain["reads"], gain["writes"]) / args.iops) / span}
            middle = (before["t"] + after["t"]) / 2
            state = self.timeline[min(bisect.bisect(times, middle), len(times) - 1)] if times else {}
            yield middle, length, use, self.waits_for(middle, state), gain, state

    def waits_for(self, t, state):
        if t < self.phases["noticed"]:
            return "word of the release"
        if t < self.phases["resolved"]:
            return "resolving"
        if t > self.phases["read back"]:
            return "the switch"
        if t > self.phases["held"]:
            return "the last pass"
        if not state:
            return "unknown"
        if state.get("storing", 0) + state.get("loading", 0) > state.get("asked", 0):
            return "its own stores"
        if state.get("asked"):
            return "answers, with more on offer" if state.get("offered", 0) > state["asked"] else "answers, with little on offer"
        return "the vault" if state.get("reading") else "an offer"

    def spent(self, until=math.inf):
        """Gives the busiest resource its share of each interval, and the rest to what the peer was waiting for."""
        seconds = collections.Counter()
        for _, length, use, wait, _, _ in self.intervals(until):
            busiest = max(use, key=use.get)
            seconds[busiest] += length * min(use[busiest], 1)
            seconds["waiting for " + wait] += length * max(1 - use[busiest], 0)
        return seconds


def fleet_bound(syncs, night):
    """Returns the least r at which all uplinks together could bring every peer to its end by r floors, if data were a fluid."""
    def met(r, t):
        return sum(min(max(night["new"] - min(s.peer.link, s.peer.disk) * (r * s.floor - t), 0), night["new"]) for s in syncs) <= \
            t * sum(s.peer.link for s in syncs) + night["new"]

    return next(r / 100 for r in range(100, 2000) if all(met(r / 100, r / 100 * floor) for floor in {s.floor for s in syncs}))


def rank(values, fraction):
    return sorted(values)[max(math.ceil(fraction * len(values)) - 1, 0)]


def row(name, values, fractions=(0.5, 0.9, 1), form=".1f"):
    print(f"| {name} |", " | ".join(format(rank(values, fraction), form) for fraction in fractions), "|")


def shares(seconds):
    return ", ".join(f"{what} {part / seconds.total():.0%}" for what, part in seconds.most_common() if part >= seconds.total() / 200)


def report_requests(syncs):
    for kind in "peer", "vault", "store", "load":
        buckets = collections.Counter()
        for entry in (entry for s in syncs for entry in s.timeline):
            buckets.update({int(bucket): count for bucket, count in entry.get("took", {}).get(kind, {}).items()})
        if took := [2 ** (bucket / 4) / 1000 for bucket in buckets.elements()]:
            print(f"Requests, {kind}: {len(took):,}, typical {rank(took, 0.5):.1f} ms, slowest 1% {rank(took, 0.99):.0f} ms")


def report(number, night, syncs):
    faulty = any(s.restarted for s in syncs)
    healthy = [s for s in syncs if not faulty or not {s.peer.kind, s.peer.region} & set(args.disturbed.split(","))]
    print(f"\n## Night {number}: {night['program']}, {night['name']}{', with faults' * faulty}\n")
    print(f"{sum(s.exact for s in syncs)} of {len(syncs)} exact. Billed {night['data_bill']:,} chunks of data, {night['data_bill'] * CHUNK / (night['new'] or night['size']):.3f} copies",
          f"of what was new, and {night['other_bill']:,} others. The fleet's bound is {fleet_bound(syncs, night):.2f} floors.\n")
    print("| Healthy peers | Half | 90% | Last |\n|---|--:|--:|--:|")
    for phase in PHASES:
        row(phase, [s.phases[phase] for s in healthy])
    print("\n| Floors | Median | Slowest 1% | Worst |\n|---|--:|--:|--:|")
    row(f"{len(healthy)} healthy", [s.end / s.floor for s in healthy], (0.5, 0.99, 1), ".2f")
    groups = collections.defaultdict(list)
    for s in syncs:
        groups[s.peer.kind + (f" in {s.peer.region}" if faulty and s.peer.region in args.disturbed.split(",") else "")].append(s)
    for name, group in groups.items():
        row(f"{len(group)} {name}, floor {group[0].floor:.1f} s", [s.end / s.floor for s in group], (0.5, 0.99, 1), ".2f")
    mark = rank([s.end for s in healthy], 0.9)
    print("\nUp to the 90% mark:", shares(sum((s.spent(mark) for s in healthy), collections.Counter())))
    for name, group in groups.items():
        total = collections.Counter()
        for s in group:
            for *_, gain, _ in s.intervals(math.inf):
                total.update(gain)
        each = 1000 / night["size"] / len(group)
        print(f"- {name}: {shares(sum((s.spent(mark) for s in group), collections.Counter()))}. In copies, received {total['rx'] * each:.2f}, sent {total['tx'] * each:.2f},",
              f"read {total['read'] * each:.2f}, wrote {total['written'] * each:.2f}. {total['reads'] / len(group):.0f} reads and {total['writes'] / len(group):.0f} writes.",
              f"Core-seconds: {total['own'] / 100 / len(group):.1f} own, {total['busy'] / 100 / len(group):.1f} in all, {total['steal'] / 100 / len(group):.1f} stolen.")
    print("Peak memory:", max(int(sample["mib"]) for s in syncs for sample in s.counters), "MiB")
    report_requests(healthy)
    print("The last, by floors:")
    for s in sorted(healthy, key=lambda s: -s.end / s.floor)[:4]:
        print(f"- {s.peer.name} ({s.peer.kind}, {s.peer.region}): {' '.join(f'{t:.1f}' for t in s.phases.values())} s; {shares(s.spent())}")


def trace(sync):
    for t, _, use, wait, _, state in sync.intervals(math.inf):
        print(f"{t:6.1f}", *(f"{what} {share:4.0%}" for what, share in use.items()), wait, {k: v for k, v in state.items() if k not in ("t", "took")})


def find_nights():
    notes = [json.loads(line) for log in args.logs.glob("*/vault.jsonl") for line in lines(log)]
    size, bills, last = notes[0]["bytes"], [note for note in notes if "data" in note], {}
    for night, after in zip(bills, bills[1:]):
        before, last[night.get("program")] = last.get(night.get("program")), night.get("release")
        if night.get("release"):
            name, new = ("first night", size) if before == 0 else ("1% changed", size * CHANGED) if before < night["release"] else ("rollback", 0)
            yield {**night, "name": name, "size": size, "new": new, "end": after["t"], "data_bill": after["data"] - night["data"], "other_bill": after["other"] - night["other"]}


if __name__ == "__main__":
    seal_reads = [json.loads(line) for log in args.logs.glob("*/seals.jsonl") for line in lines(log)]
    peers = [Peer(*line.split()) for line in lines(args.machines)]
    for number, night in enumerate(find_nights(), 1):
        if not args.trace:
            report(number, night, [Sync(peer, night) for peer in peers])
        elif args.trace[0] == str(number):
            trace(Sync(next(peer for peer in peers if peer.name == args.trace[1]), night))
