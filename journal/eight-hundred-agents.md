# Later nights of 800 agents

## The questions for separate machines

One machine cannot run 800 agents with 10,000 files each at a useful speed, nor give them 100 disks and real delays between regions. So these need 100 machines:

1. Where does the time of a night with 1% changed go, on e4c7020e and after the fixes that followed it? Which part is computing, sending, the disk, or waiting?
2. After the changes, is that night within 1.5 times a rollback of e4c7020e at the median, and twice at the ninth decile? Do nine tenths switch within 6 s under `--fresh`?
3. What do a first night, a later night and a rollback bill, and does any agent pass 256 MiB, even in a burst of releases?
4. Does the answer change with as much data as the machines can hold?
5. With 300 forgers among 800 and no hash, do the processors or the protocol set the time?
