# Recipes

5 January 2027. A changed file travels as copies from last night's version and literals, under zstd. All of it lies between the
links and the core. Stands. [docs/design/deltas.md](../docs/design/scheduling.md#deltas) says what it does, and has the figures on real data.

## The problem

One changed byte moved the whole file, and FASTA moved raw though it compresses three times. A prototype had shown that a
piece can be encoded once and passed on: 0.10 of the floor on `second-night`. It mapped the whole old file, scanned it for an
index, kept every encoding in memory, and panicked if a peer had no old copy.

## Choices

**Below the core.** The core asks for a piece and is handed bytes with their root, as before. `Recipe` and `Redo` pass between
two nodes while the core's request stays open, so a rotten base gives it no cause to blame anyone. The price is that the exchange
must watch the requests go out, or a liar could buy a disk read and a hash with 30 bytes, for ever.

**No name for the base.** The design had each peer name its base in the greeting. That was not built. A list for 50,000 files does not
fit a greeting, a name says nothing of rot, and an older copy often serves. Trying costs a few wasted recipes:
a peer with no base asked again for 10 pieces in 200.

**Sample the base, and scan the new piece.** The prototype's index costs 2 core-seconds a GB and a whole read, on every peer, before the
first piece can go. Now one anchor is taken from 1 KiB in each stride, and the reader rolls a hash over its own pieces only. For a
made-up base of 40 GB, with no disk under it, that took 0.4 s and 9.4 MB. A cold disk was not measured. A piece that is still in place needs no
index at all. On a busy machine one core encoded pieces that had only moved at over 10 GB/s, edited ones at 160 MB/s, and gave up on unrelated ones at 250 MB/s.

**Windows are named in the recipe.** So the decoder checks the cost before it reads anything: three reads at most.

**A ring on disk for kept recipes.** 32 MiB of memory is about a second of a link at 200 Mbit/s, and a link's writer would hold a whole recipe for
a neighbour that does not read. A recipe that is overwritten while it is being sent just comes back as a `Redo`.

**A recipe that uses the base is passed on as it came,** however long. A second look at each relay would undo a liar's padding, but would also encode
every heavily changed piece on every peer. With two padding liars in eight, and the vault held up at first so that they had a head start, a peer moved 1.06 copies.
Pieces that came without the base do get a second look, since their reader may have had none.

## What went wrong

**Two pieces on a link are no window when each is 30 bytes.** `second-night` took 4.3 s (3.3 to 7.8). Asking for six more on such links took 2.4 s (2.3 to 2.5).

**The end of the recipes looked like a stall.** No scenario showed it; it was found by reading `poll`. The swarm and the backstop both
compare the pace with the best so far, and recipes set a best that raw pieces cannot reach. That is an ordinary night: a changed
FASTA file, then its rebuilt index. In the simulator, with three quarters cheap and then a quarter raw, on links that carry 2.4 pieces a second:

| | Copies read, crash rule | Visits |
|---|--:|--:|
| The same night, all raw | 1.04 | 0 |
| As first landed | 2.00 | 149 |
| The swarm's best pace counts wire bytes | 1.88 | 146 |
| So does the backstop's | 1.96 | 3 |
| So do the windows, and links are asked ahead for 3 s at most | 1.39 | 0 |
| For 1 s at most, and a link's latency starts afresh with its first raw piece | 1.07 | 0 |

At 10 pieces a second the first two steps were enough (1.73 to 1.00). The wrong guess on the way was that an idle link's stale latency made the others look slow;
leaving it out changed nothing. With real programs, 16 peers at 8 Mbit/s, such a night read 1.80 copies before
and 1.18 after (one run each, on a starved machine). So some of it may be left.
A trace showed a hundred requests open, 40 s of the link, in windows sized by the recipes' pace.
This cost `poll` one method, which it was meant not to need. A piece counts for at least 1/32 of its size, so that the best pace still asks something of liars.

**"Fast" was first judged link by link,** at 16 MB/s. Two peers at 200 Mbit/s could reach that, so now the whole uplink must be fast too.

## Figures

The outside harness, on a machine that ran nothing else, with each scenario's own seed and two new ones. All nine runs held.
**These times are below the floor because bytes were reused or compressed.**

| Scenario | Slowest steady peer, over its floor | Copies that it received at most |
|---|---|---|
| `second-night` | 0.06, 0.06, 0.05 | 0.03 |
| `second-night-rough` | 0.21, 0.21, 0.22 | 0.11 |
| `genome-text` | 0.39, 0.38, 0.38 | 0.36 |

Random data on `fast-links`, in turn with the same commit less the exchange: 12.6, 14.0 and 12.5 s, against 20.0, 12.8 and 13.2.
The first of each is void, as the host took over a tenth of the processors. That shows no difference, but would hide a small one. `quiet` was not compared.

Two peers on loopback, 8 GB with 1% new and the rest shifted, on a busy machine: 81 MB moved between them, and both copies were exact. They peaked at 175 and
185 MiB, against 139 and 150 on the first night, with 32 threads each. 40 GB did not fit: two peers need 160 GB for two nights.

## Not done

- The simulator only shrinks pieces. It has no bases and no failed recipes, so the four attacks run on sockets alone.
- What a peer serves is still counted in raw bytes, so on a night of recipes it overrates its uplink, and gives visitors more of it.
- zstd's fastest level was the only one tried.

## The rules in detail

### What it gains

These are the bytes sent between two peers for one whole copy, including TLS, as a percentage of the
file's size. `bench/recipes.sh` measures them. The genomes are bacterial ones that Debian ships.

| File, and its change | Size | rsync -z | mete |
|---|--:|--:|--:|
| FASTA, a genome inserted | 42.1 MB | 1.34% | 1.36% |
| FASTA, a genome appended | 42.1 MB | 1.33% | 1.35% |
| FASTA, a base changed on 1 line in 500 | 40.5 MB | 5.87% | 0.04% |
| FASTA, a genome removed | 35.8 MB | 0.14% | 0.03% |
| FASTQ (simulated reads), 1 in 100 removed | 8.7 MB | 4.67% | 0.11% |
| FASTA, replaced by another strain | 2.9 MB | 31% | 15% |
| FASTA, with no earlier copy | 42.1 MB | 32% | 34% |
| BLAST database, appended to | 10.4 MB | 4.02% | 4.05% |
| BWA `.pac`, rebuilt after the insertion | 10.4 MB | 68% | 61% |
| BWA `.bwt`, likewise | 41.5 MB | 50% | 47% |
| BWA `.sa`, likewise | 20.8 MB | 52% | 51% |
| Bowtie 2 `.1.bt2`, likewise | 18.0 MB | 84% | 83% |
| Bowtie 2 `.2.bt2`, likewise | 10.4 MB | 90% | 90% |
| bgzip FASTA, likewise | 11.5 MB | 78% | 78% |

A rebuilt index gains only what compression gives. A compressed file reuses only the part before its
first change.

### When it switches itself off

- Bytes that look random are not compressed. A sample of 2 KB decides.
- A peer that sends 100 MB/s stops compressing, except on its slow links. It never compresses more
  than 64 MiB/s for every four cores.
- After eight pieces in a row with no match in the base, the peer searches the base for fewer and
  fewer pieces of that file, until it finds a match.
- Pieces over 8 MiB, and pieces sent by the backstop, are always raw.

### A missing, older or damaged base

Peers do not say which base they have. If a delta does not produce the right root, the receiver asks
for the piece again without the base, and then raw. Nobody is blamed. A neighbour at which most
deltas fail is soon sent few of them. If the reader has no base, the first peer that has one encodes
the delta.

### What a liar can do

The root covers the rebuilt bytes, so neither a delta nor a base is trusted, and no promise rests on
them. A peer decodes only a piece that it asked for, at most twice for each request. A delta is
shorter than its piece, inflates to little more than the piece, and reads at most three ranges of
the base, each about a piece long. The base is opened read-only.

A liar can send a correct delta that is as long as the piece. It is forwarded, and that piece then
costs what it would in a first sync. `mete-lab adversary` plays the attacks `bomb`, `stray`, `pad`
and `redo`.

Under `--liars 0` members take each other's word, so a member forwards no delta of a follower's. It
encodes its own.

### Limits

- A file is a base only if mete's record lists it with that size, and
  [every current member was entitled to it](../docs/design/security.md#new-members-must-not-learn-the-previous-version). So
  adding or rekeying a member together with a new version costs one sync without deltas, but no more
  reads from the vault.
- The base is the file of the same name in the output of `get`, or in an agent's current version. If the
  seal has [runs](../docs/design/sources.md#changes-between-versions) for a large file, it is the old file from which most of them come. Any other file that was both renamed and changed is only compressed.
- To find bytes that have moved in a file with no runs, a peer samples the base, at most 1 KiB in every eighth of a piece.
  For 40 GB that takes 262,000 small reads and 9 MB of memory. Pieces wait one second for this
  index. On a slow disk, pieces that have moved are sent whole until it is ready. No index is made
  for a piece if a later piece of its file has stayed in place.
- Deltas that wait to be forwarded take up to 256 MiB of disk, or 16 MiB if the disk is nearly full.
  An evicted delta is encoded again if a peer asks for it.
- When raw pieces follow a run of small deltas on slow links, the fleet may read some pieces twice.
  One run at 8 Mbit/s read 1.18 copies.
- The largest changed file that has been tried is 8 GB, and its peers peaked at 185 MiB of memory.
- The base stays open, and keeps its disk space, for a minute after `done`.
