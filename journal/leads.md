# Leads that were followed, and not mended

**`mete status --web` reads its roster and key only as it starts.** After a change it shows a rekeyed member as silent, lacks a new one, and hears no accusations if the places differ.
It shows nobody as convicted or differing for that, so no promise is broken. Restart it. This is from reading the code.

**An agent whose data was emptied bought a share again, after quick restarts.** That was made to happen among four agents, the sixth time that one was emptied, with restarts or without. A neighbour
serves one member at most two copies in one run (`serve` in `protocol/swarm`), and pieces that a kill loses count too. After that it hangs up, so the peer sees a fleet that is silent. It read 0.6 shares,
and the seventh time 1.3, and the backstop brought the rest after 20 and 30 s. That is a small factor of a share, and the limit is what keeps a leech from using up an uplink. It stays.

**On a full disk, a rerun on a finished copy with hard links exited 1.** With a `cp -al` backup and no byte free, on tmpfs and ext4, the same command exited 0 here. Two things do need room, and say so:
a new seed or roster needs one block for its note, links or none; and a linked file that is damaged or has the wrong mode needs a copy, since the other name may be the user's.

**`mete status` does not show what `get` waits for at the vault before its job begins.** Until the vault has answered, `get` has no job and has not opened its port, so it is shown as silent. The log says why.
To open the port sooner would cost the others: they stop waiting for a member whose port is closed, and one that is stuck at the vault would hold them as a paused one does.
Once the job has begun [it does say so](bugs/status-hides-vault-wait.md).

**A bit that flips alike in both reads is accepted.** Two reads that agree are all that a peer can ask of a vault with no sum. A vault whose cache always gives the flipped bit
answers every request as does one whose file has that bit, so no number of reads can tell them apart, and the copy is what the vault serves.
For damage that strikes each read anew, both must be hit, at the same one of a chunk's bits, and both must pass TCP's sum. A third read would add half to the bill, and do nothing against the cache.
Any sum finds both kinds; [checksums.md](vault-checksums.md#the-rules-in-detail) and the README's limits say so. This is an argument, and was not run.

**`mete verify` refuses a sound older copy while the next sync at that path is unfinished.** It does, and says that the last sync has not finished, as it always has. That is true, and a script that runs `verify` after `get`
would otherwise take last night's data for tonight's. An agent's versions can each be verified at any time.
A `get` that is refused for its flags, its key, a user's file or an empty listing has begun no sync, and `verify` still passed after each. It refused after one that found its port taken, or failed a wrong hash.
Those had begun, and the command without the slip ended that. It never passes a copy that it should not.

**After an upgrade from 0790001, a small fleet with liars declared reuses nothing, not even its own reads.** Fleets of two, of three, and of four with `--liars 0.1` bought all 310 chunks again, twice over; four with the default bought none.
That is the price of [small-fleet-trusts-liar](bugs/small-fleet-trusts-liar.md), and no fix is possible. That release ran such a fleet under the crash rule, which leaves the same record for a read as for a liar's piece.
To keep any piece would be to keep a possible forgery. A seal spares that, and so does a finished copy whose files all had hashes.

**An I/O error while the older copy is deleted sets mete's own file aside.** With `EIO` put into one `unlinkat`, `get` exited with 0 and an exact copy, and that file was in `PATH.set-aside-1`, with the usual warning. Nothing is lost.
To fail instead would let one file that cannot be deleted stop every later version.

**A hidden link to a file that keeps changing, such as a log, makes each seal stale.** The vault serves that file, so it is part of the tree, and any file that changes does the same. Leaving it out unasked was
[a bug](bugs/dropped-link-loses-hidden.md). Have the vault deny it, and seal with `--skip-denied-links`.

**`mete fleet rekey` on a full disk retires the old key before it fails.** It exits with 1, and the roster is unchanged, so it names a key that is now in `retired/`. Nothing is lost, and the same command mends it once there is room.
That was run on a full tmpfs, with no room for the new key, and with room for that but not for the roster. `TestAnInterruptedRekeyCanBeRunAgain` covers the second. [Since mended](bugs/failed-rekey-retires-key.md).

## Leads of the outside tests of 0790001

| Lead | What became of it |
|---|---|
| A restored output keeps dropped files; an agent advises `--force` | [restore-without-state](bugs/restore-without-state.md) |
| A clone's farewell strands its original | [clone-strands-original](bugs/clone-strands-original.md) |
| `verify` does not compare the digest | [verify-ignores-digest](bugs/verify-ignores-digest.md) |
| With flipped bits under a seal, a saved chunk was read again | [flip-blames-sound-seal](bugs/flip-blames-sound-seal.md) |
| Two more walks have no bound | [junk-claims-freeze-peer](bugs/junk-claims-freeze-peer.md) |
| Loads that a visitor or a comparison queues | [visitor-thrashes-disk](bugs/visitor-thrashes-disk.md); `onCompare` allows each member one at a time |
| JSON passes C1 control characters | [json-steers-terminal](bugs/json-steers-terminal.md) |
| Before Linux 5.8, `syncfs` reports no write error | [fuse-disk-never-synced](bugs/fuse-disk-never-synced.md) |
| Never run: systemd, a kubelet, AWS, macOS, and a fleet on 40 GB | No bug, but a gap; see [what has been run](deployment-trials.md), and the README's limits |

**A vault that denies every name with a dot hides its seal from a fresh peer,** which then says done with what the vault serves, and warns that the listing has gaps.
nginx was set up so, first with a seal and a hidden file, and then with neither. Its answers to 40 requests, of five kinds and for eight names, were the same byte for byte but for the date, and so was the copy.
That holds for any request, since the rule answers before the disk is looked at, and the listing leaves such names out. So whatever a peer does with the first vault it does with the second.
To refuse both would shut out every unsealed tree behind that common rule. Whoever knows that there is a seal can give `--rule seal`, which refused both. A peer that has once read the seal [does notice](bugs/denied-seal-drops-hidden.md).

**`mete plan` exits with 0 though peers would refuse the job.** It has answered what it was asked: its line `Refused`, or `refusal` in the JSON, says why, and the prices suppose the remedy.
That line [was missing](bugs/pinned-rule-strips-links.md) for a stale or denied seal.

**`deploy/stage.sbatch` does not work under `salloc`.** On Slurm 22.05 it failed at once where it ran on another host than the job's first node, and in an interactive step it ended with status 143 when it stopped its peers.
In no case did the command run or the script exit with 0. It is a batch script, and the documents now say so.
