#!/usr/bin/env python3
"""Draws machines.png from machines.csv, which has a row for each honest peer. Needs matplotlib."""
import csv
import pathlib

import matplotlib.pyplot as plt

FLOOR = 40
here = pathlib.Path(__file__).parent
rows = list(csv.DictReader(open(here / "machines.csv")))
figure, (times, reads) = plt.subplots(1, 2, figsize=(10, 3.6), sharey=True)
for colour, night in enumerate(dict.fromkeys(r["night"] for r in rows)):
    for peers, style in ("203", "-"), ("184", ":"):
        steady = [r for r in rows if (r["peers"], r["night"], r["fate"]) == (peers, night, "steady")]
        done = [float(r["seconds"]) / FLOOR for r in steady if r["seconds"]]
        label = f"{night}, {peers} peers" + ("" if done else " (not done)")
        for axes, values in (times, done), (reads, [float(r["shares"]) for r in steady]):
            parts = [(i + 1) / len(steady) for i in range(len(values))]
            axes.step(sorted(values), parts, style, color=f"C{colour}", label=label)
times.set(xlabel="time over the floor", ylabel="part of the undisturbed honest peers", xlim=(1, 2.1))
reads.set(xlabel="reads, in shares", xscale="log")
reads.set_xticks([0.5, 1, 2, 5, 10, 20], ["0.5", "1", "2", "5", "10", "20"])
figure.legend(*times.get_legend_handles_labels(), loc="upper center", ncol=4, frameon=False, fontsize=9)
figure.tight_layout(rect=(0, 0, 1, 0.88))
figure.savefig(here / "machines.png", dpi=110)
