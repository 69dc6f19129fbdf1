# The measurements between 991d55c and 51a01f6f

This was the performance page at 51a01f6f. Its rows come from many commits. [performance-history](performance-history.md) has
the earlier ones, and [headline-figures](headline-figures.md) the later. `bench/processor.sh` has since become part of `bench/one-file.sh`.
the commit of each run, and the worse runs. The [README](../README.md#what-it-costs) has the computed cost of each rule.

- **Time** is that of the slowest undisturbed honest peer, divided by its *floor*. The floor is the
  longer of two times: one copy through the peer's link, and the unavoidable reads through the
  vault's throttle. A time below 1 means that data was reused or compressed.
- **Reads** are those of the worst honest peer, from the vault's meter, in shares of n/((1-β)k)
  chunks. With the default β of 0.3, 0.7 shares for each peer means that the fleet read one copy.
- Each figure is from one run, and each range from several. Every copy was checked by hash and was
  exact. A figure in bold missed its scenario's goal.

| Rig | Peers | Data | Link, Mbit/s | Conditions | Time | Reads | Other |
|---|--:|--:|--:|---|--:|--:|---|
| A | 200 | 100 MB | 16 | No faults | 1.06–1.07 | 0.72 | 2.2 copies between regions; 21 MiB; 12 core-s/GB |
| A | 200 | 100 MB | 16 | The same with libtorrent | 1.21 | 6.61 | 153 copies between regions |
| A | 1,000 | 40 MB | 4 | No faults; limited by the processor | **1.26** | 0.71 | 8.3 copies between regions |
| A | 1,000 | 10 MB | 4 | No `--linger`; limited by the processor | 1.73 | 0.73 | All exit within 0.4 s of the last `done` |
| A | 216 | 120 MB | 16 | Nine zones | 1.07 | 0.71 | 8.5 copies between zones, where 8 is the least |
| A | 216 | 120 MB | 16 | The same in racks oversubscribed four times | 1.08 | 0.71 | |
| A | 36 | 500 MB | 100 | Pieces of 620 KB, as for a 40 GB archive | 1.06 | 0.72 | libtorrent: 1.10 |
| A | 15 | 200 MB | 50 | No faults | 1.07 | 0.71 | libtorrent: 1.09 |
| A | 15 | 200 MB | 50 | 150 ms and 0.5% loss between regions, BBR | 1.05 | 0.71 | libtorrent: 1.08 |
| A | 50 | 400 MB | 160 | Four million chunks | 1.08 | 0.72 | |
| A | 12 | 3 GB | 2,000 | No faults | 1.10 | 0.70 | |
| A | 12 | 2 GB | 2,500 | Seal; two lie and one freezes | 1.23–1.25 | 0.81 | 111 MiB |
| A | 4 | 6 GB | 10,000 | No faults | 1.19–1.26 | 0.70 | 1.06–1.16 times the relay; **3.4–3.5 core-s/GB** |
| A | 4 | 4.2 GB | 25,000 | ext4; limited by the machine | 2.4–2.5 | 0.70 | 1.11–1.21 times the relay; 194 MiB |
| A | 4 | 4.2 GB | 25,000 | The same with a seal, on XFS | 2.8–2.9 | 0.70 | 1.22–1.38 times the relay |
| A | 4 | 4.2 GB | 25,000 | ext4; one killed | 2.3–2.5 | 0.88 | 1.13–1.23 times the relay |
| A | 9 | 3 GB | 1,000–10,000 | Uneven links | 1.19 | 1.00 | |
| A | 302 | 80 MB | 16 | Followers, some late | 1.23 | 0.72 | 2.2 copies between regions |
| A | 201 | 100 MB | 16 | No roster; a third late and a fifth killed | 1.29 | 0.84 | The fleet read 1.04 copies |
| A | 200 | 100 MB | 1–64 | Uneven links | 1.18 | 0.72 | libtorrent: 2.40 |
| A | 12 | 30 MB | 80 | One absent; the vault refuses 5% of requests | 1.30 | 0.85 | |
| A | 800 | 40 MB | 4 | 30% absent, killed or paused | 1.15 | 1.12 | 7.0 copies between regions |
| A | 200 | 100 MB | 32 | 30% absent; limited by the vault | 1.17 | 1.14 | |
| A | 200 | 100 MB | 16 | 30% absent; `--patience 0` | 1.15 | 1.19 | |
| A | 200 | 100 MB | 16 | Half cut off until 100 s | 1.12 | 0.96 | |
| A | 40 | 60 MB | 80 | All killed twice; six lose their disks | 35 s | 0.73 | |
| A | 8 | 20 MB | 20 | Two absent; the rest paused 3.5 s in every 10 | 20 s | 3.60 | |
| A | 200 | 100 MB | 16 | Checksum; 75 liars declared, none lies | 1.08 † | 0.66 | |
| A | 200 | 100 MB | 16 | Checksum; 75 forge | 1.07–1.12 † | 2.18–2.35 | |
| A | 200 | 100 MB | 16 | No hash; 75 liars declared, none lies | 1.19 | 17.0 | Measured without [teams](../docs/design/security.md#teams) |
| A | 200 | 100 MB | 16 | No hash; 75 liars declared, 75 absent | 1.33 | 66.4 | |
| A | 800 | 40 MB | 4 | No hash; 300 forge together | 1.36 | 21.9 | Measured without teams; 12.0 copies between regions |
| A | 12 | 30 MB | 160 | β = 1/2, so each peer reads everything | 0.99 | 6.0 | |
| A | 60 | 200 MB | 40 | Compressible genome text | 0.38 | 0.71 | |
| A | 60 | 240 MB | 40 | Second sync, 1% new | 0.05–0.06 | 0.71 | |
| A | 64 | 240 MB | 40 | The same with a seal and 24 liars | 0.13 | 0.08 | |
| B | 800 | 20 MB | 4 | Seal; 300 liars use every attack | 1.32–1.46 | 1.14–1.24 | 53 MiB |
| B | 800 | 20 MB | 4 | The same with a checksum | 1.69–**2.06** | 5.3–6.4 | 72 MiB |
| B | 800 | 20 MB | 4 | The same with no hash | **3.57** | 142 | 83 MiB |
| B | 800 | 20 MB | 4 | No hash; the `bloat` attack | 1.57–1.61 | 118 | 63 MiB |
| C | 203 | 1 GB | 200 | No faults | 1.09 | 0.70 | 2.03 copies between regions |
| C | 203 | 1 GB | 200 | 30% killed, paused or losing power | 1.21 | 1.05 | 2.07 copies between regions; the fleet read 1.02 copies |
| C | 203 | 1 GB | 200 | No hash; three in eight lie | 1.42 | 24.5 | 2.84 copies between regions |
| C | 203 | 1 GB | 200 | Checksum; three in eight lie | 1.71 | 2.84 | 4.30 copies between regions |
| D | 3 | 40 GB | loopback | First sync of 1,000 files | 86–119 s | | 201 MiB; 93–96 GB read from disk |
| D | 3 | 40 GB | loopback | One small file changed | 61–70 s | | 164 MiB; 80 GB read from disk |
| E | 3 | 4.6 GB | loopback | First sync of a million files | **50.5 s** | | 487 MiB; `rsync -c`: 49.7 s |
| E | 3 | 1.4 GB | loopback | 300,000 files, 1% changed | **15–17 s** | | 236 MiB; `rsync -c`: 6.3 s |
| E | 12 | 373 MB | 1,000 | A sealed conda environment; the source's link is as fast as a peer's | 4.1 s | | Twelve rclones: 39 s |
| F | 10,000 | simulated | | 64 members, no faults | 1.20 | | The fleet read 1.00 copies; 1.06 entered a zone |
| F | 10,000 | simulated | | A third late and a fifth lost | 1.47 | | The fleet read 1.03 copies; 1.08 entered a zone |
| F | 10,000 | simulated | | A seal; a fifth hostile | 1.72–1.83 | | The fleet read 1.04 copies; 1.25–1.43 entered a zone |
| G | 10,000 | 2 MB | unshaped | No roster; a third late, a fifth killed, a tenth paused | 59–62 s | | The fleet read **1.64–1.72** copies |

† These times are from an idle machine. The latest runs took 1.99 to 2.24 while the host withheld 17
to 19% of the processors, which voids a time in this rig. Memory figures are the peak resident size
of the worst peer.

## Method

**Rig A** is a benchmark outside this repository, on one machine with 32 cores. Each peer has its
own network namespace, a link shaped by the kernel and a disk in memory, and runs with
`--read-twice never`. There are three regions with no delay between them, so two copies between
regions is the minimum. Its liars are ordinary peers to which the vault serves forged chunks.
libtorrent 2.0.8 had four neighbours, was given the piece hashes, and used the vault as a web seed.
With 200 peers it kept the processors over 90% busy, so that time says little about real links.
Kraken and Dragonfly were not run. The *relay* is a bare program that encrypts, hashes, syncs and
reads back the same data, and so shows what the machine can do. Runs at 25 Gbit/s have one region,
and file systems on loop devices in memory.

**Rig B** is the lab in this repository, on 32 idle cores with disks in memory. Its goal is twice
the floor. For want of open files it turns away many calls, which may change the times.

    mete-lab run scenarios/attack-800.json --publishes seal    # or checksum, or nothing
    mete-lab run scenarios/attack-800.json --publishes nothing --attack bloat

**Rig C** is virtual machines with one core and one peer each, in three regions that are 70, 140 and
200 ms apart. The vault takes 100 ms to answer, and the tunnels have an MTU of 60,000. These runs,
and the counts of copies between regions in rig A, predate the current protocol core.

**Rig D** is three peers and nginx on one idle machine with 32 cores, under the checksum rule. The
times are those of the peer on ext4, whose disk reads 2 GB/s. One run had files of zeros, and one of
random bytes.

    RULES=checksum NIGHTS=1 scenarios/one-file-changed.sh ./mete 40 /disk/a /dev/shm/b /dev/shm/c

**Rig E** is a few peers and nginx on that machine, with disks in memory.

    bench/many-files.sh ./mete 1000000
    bench/environment.sh ./mete /path/to/environment

**Rig F** is the simulator, with nine zones and racks that are oversubscribed five times. Followers'
disks and all hashing are free.

    mete-lab sim --followers 9936 --rule crash --night quiet    # or churn
    mete-lab sim --followers 9936 --rule seal --night hostile

**Rig G** is real processes on 15 machines of 8 cores, in three regions that are 60 to 140 ms apart.
The processors set its pace. The script also runs on one machine.

    JOIN=64 SIZE=2MB bench/crowd.sh ./mete 2000

The repository has three more benchmarks:

    bench/run.sh baseline                 # the lab's scenarios, against the commit tagged baseline
    bench/true-size.sh FOLDER FOLDER...   # 40 GB in four million chunks
    bench/processor.sh FOLDER PROGRAM...  # processor time for each GB, on loopback

## What affects these figures

- Peers that are short of processor time suspect each other and read more. On such a machine
  libtorrent is faster than mete.
- About three quarters of the processor time on fast links goes to the kernel and AES-GCM. Each pass
  of SHA-256 adds about 0.7 core-seconds for each GB. A finished or waiting peer uses 0.3% of a
  core.
- Unless it has `--nice 0`, a peer lets its timers fire up to 2 ms late, and stays on one processor
  until it needs a fifth of one.
- A sync with few changes is limited by the disk, because it
  [reads the whole copy](facts.md#the-rules-in-detail).
- The lossy setup will be slower on hosts that use cubic rather than BBR. mete uses the host's
  congestion control.
- mete has not run on more than 203 separate machines, and no large fleet has run on 40 GB. One
  peer took a generated file of 3 TB in 384 MiB, on a disk that discards what it is given.
