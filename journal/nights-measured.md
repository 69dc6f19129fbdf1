# Nights on slow disks, beside a45b5564 and rsync

The two builds ran alternately, on 32 AMD EPYC cores with 128 GiB. "Start" is a45b5564, and "cand" is 7537cfcf, which lacks the guard against delegating reads
among equal, busy disks. The rig is part of the outside harness.

`nights/run METE ARGS --seed N --limit 90`, 3 peers. Cells: seeds 7001 / 7002 / 7003.
- default: `first overwrite insert replace --tools agent+seal --fs ext4,xfs --jobs 4`
- fresh: `overwrite replace`, same options, `--contract c --flags '--fresh 24h'`
- rsync: `overwrite --tools rsync,rsync-c --fs ext4,xfs --jobs 4`
- small: `small --files 20000 --tools agent+seal --fs ext4 --jobs 1` (NOT the default 100,000 files)

Default ran beside rsync (start) or fresh (candidate), 8 trials at once; small followed those and overlapped default's end. The candidate's two small trials ran together.
Not fully quiet: vCPU wait 228/119/143 s (start), 297/159/93 s (candidate), against 604 to 828 CPU s a run. No wrong copy, no unfinished night.

|case|build|seconds|MB read|MB written|chunks|missed|
|-|-|-|-|-|-|-|
|first ext4|start|11.13/9.23/9.03|829.4/569.4/581.8|538.0/553.6/539.9|50664/50008/50008|time (7001)|
|first ext4|cand|10.34/9.87/9.99|641.7/618.6/567.4|528.1/538.5/542.6|53272/52984/54616||
|first xfs|start|9.89/9.34/10.28|606.1/624.4/560.8|531.6/531.1/524.1|50008/50008/50008||
|first xfs|cand|10.80/10.06/10.59|659.1/603.3/613.8|534.2/514.6/523.5|57000/51736/56396|time (7001)|
|overwrite ext4|start|13.88/13.72/13.81|1194.8/1154.1/1183.4|507.4/508.3/507.2|1256/1448/1160|time bill writes (all)|
|overwrite ext4|cand|4.58/4.61/4.57|525.5/527.1/521.1|9.6/9.0/10.3|511/516/512||
|overwrite ext4|fresh|0.75/0.69/0.64|32.6/39.5/30.7|9.7/9.3/8.3|511/516/512||
|overwrite ext4|rsync|12.85/12.15/12.24|997.5/997.1/997.5|500.2/500.2/500.2|1693/1660/1636|n/a|
|overwrite ext4|rsync -c|17.65/16.51/16.55|1497.1/1496.9/1497.6|500.2/500.2/500.2|1647/1679/1677|n/a|
|overwrite xfs|start|13.86/13.76/13.94|1693.0/1665.2/1697.6|15.5/17.5/14.6|1256/1448/1160|time bill (all)|
|overwrite xfs|cand|4.72/4.65/4.56|523.7/531.5/523.4|8.2/7.9/7.8|511/516/512||
|overwrite xfs|fresh|0.69/0.86/0.70|32.5/39.4/30.6|7.7/7.9/6.5|511/516/512||
|overwrite xfs|rsync|12.69/12.11/12.25|997.1/996.8/996.9|500.0/500.0/500.0|1673/1660/1675|n/a|
|overwrite xfs|rsync -c|17.71/16.52/16.59|1497.5/1497.3/1497.8|500.0/500.0/500.0|1663/1659/1636|n/a|
|insert ext4|start|19.56/19.23/20.09|1291.1/1519.8/1366.1|530.4/515.6/520.6|47725/47437/44941|time bill (all)|
|insert ext4|cand|12.16/12.11/11.68|992.6/989.1/964.9|485.5/482.7/455.7|516/517/516||
|insert xfs|start|18.38/21.24/18.03|1520.9/1516.9/1529.1|486.6/487.5/455.5|47725/47437/44941|time bill (all)|
|insert xfs|cand|12.26/12.10/11.69|993.0/990.5/965.9|482.3/479.4/453.3|516/517/516||
|replace ext4|start|9.01/8.95/8.90|1050.9/1064.9/1064.9|12.6/14.7/11.7|852/852/852||
|replace ext4|cand|7.93/7.71/7.74|854.0/853.9/854.3|14.9/19.6/14.6|845/845/845||
|replace ext4|fresh|1.06/1.01/0.94|21.4/20.4/22.0|14.4/14.5/14.4|845/845/845||
|replace xfs|start|9.21/8.53/8.67|1100.4/1025.9/1030.3|19.6/11.7/13.4|852/852/852|time (7001)|
|replace xfs|cand|7.58/7.50/7.38|854.0/853.9/854.2|12.5/11.9/11.9|845/845/845||
|replace xfs|fresh|0.87/0.90/0.75|20.0/21.0/22.0|11.7/11.7/11.7|845/845/845||
|small ext4|start|12.06/16.07/15.15|374.5/471.2/438.2|70.1/70.3/70.1|423/471/416|time bill writes (all)|
|small ext4|cand|7.68/6.86/7.18|195.7/197.9/197.6|80.4/81.3/81.0|235/283/228|time writes (all)|
|small ext4|fresh|4.21/3.34/3.38|48.1/48.4/48.1|64.0/69.1/70.0|235/283/228|time writes (all)|

Worse in the candidate:
- First night's bill: 51,736 to 57,000 chunks (3 to 14% over 50,000), against 50,008 to 50,664. Median time 9.99 against 9.23 s (ext4), 10.59 against 9.89 s (xfs).
- Untimed disk traffic after the switch ("MB after") on ext4: 1,002 to 1,017 MB for first, overwrite and insert, and 1,509 MB for overwrite with --fresh. The start: 0.1 to 47 MB. On xfs the candidate has at most 5.4 MB.
- Small files: 80 to 81 MB written, against 70.

## First nights on shaped links
`METE_READ_TWICE=never METE_SEED=$(mete fleet seed) TMPDIR=/dev/shm referee -seed N -program mete S.json`
line-rate ran alone with `-beside relay`; the other three then ran at once, so they share their busy and stolen figures.
Cells: seeds 7001 / 7002 / 7003. * = the referee flagged over 10% stolen, so the time is void (bytes and reads still count).

|scenario|build|seconds|worst shares|fleet n|MiB|core-s/GB|% stolen|verdict|
|-|-|-|-|-|-|-|-|-|
|line-rate|start|3.38/4.26*/3.98*|0.70/0.70/0.70|1.00/1.00/1.00|191/190/185|3.42/3.60/3.67|1/17/10|holds x3|
|line-rate|cand|4.32*/4.05*/4.42*|0.79/0.72/0.78|1.01/1.00/1.00|190/188/192|3.67/3.46/3.84|14/14/12|SHORT (reads 11808 > 11310) / holds / SHORT (11737)|
|zones|start|64.62/65.90/64.89|0.71 x3|1.00 x3|22/21/21|15.66/17.16/17.35|3/9/7|holds x3|
|zones|cand|65.80*/65.35/65.50|0.71 x3|1.00 x3|28/28/29|19.52/17.15/18.51|13/4/5|holds x3|
|slow-member-of-six|start|39.03/48.39*/48.71|0.88/1.02/0.92|1.03/1.07/1.02|24/29/24|13.66/16.89/16.10|5/10/5|SHORT x3 (time 1.64/2.13/2.13 > 1.30)|
|slow-member-of-six|cand|33.26*/29.55/29.69|1.25/0.93/1.15|1.10/1.01/1.06|28/26/26|16.42/14.80/15.62|14/6/9|SHORT (time 1.33) / holds / holds|
|far-from-the-vault|start|49.04/44.47*/45.71|1.11/0.96/0.93|1.04 x3|22/25/24|16.34/17.89/17.59|4/11/5|SHORT x3 (time 2.33/2.11/2.17 > 1.25)|
|far-from-the-vault|cand|22.11*/22.08/22.29|1.08/1.18/1.11|1.00/1.01/1.01|23/22/24|14.07/13.63/14.11|14/7/10|holds x3|

line-rate over the relay: time 1.11/1.20/1.10 (start), 1.26/1.15/1.14 (cand); core-seconds 1.11/1.16/1.10 and 1.19/1.12/1.14.
zones, copies between zones: 8.48/8.50/8.47 (start), 8.52/8.68/8.84 (cand); the limit is 9.
