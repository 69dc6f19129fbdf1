# The documents, held to the code

A model compared the documents of e4c7020e with those of a45b5564. It found ten promises that had been narrowed and should be restored, and 22 places where two documents disagreed.
Another model then checked each against acaadc7e, by reading the code and its tests, and by the few trials that the table names. Where the program keeps the older words, the documents have them again. Where it does not, they say so.

| | The question | What the program does | Outcome |
|---|---|---|---|
| N1 | A shared listing could give a wrong copy | [Each node lists for itself](each-node-lists.md) | Restored |
| N2 | A reader that resolves `current` once sees one version | It does while the version is kept. In a trial, a version with no hold kept its bytes and times through two releases and a rollback | Restored in the guide, the page on agents and P24 |
| N4 | A repeated slow request may reach the vault after `saved` | It still may | **Not restored.** It is [an open bug](bugs/repeat-crosses-its-answer.md), and the promises no longer list it as an exception |
| N5 | Four bugs had become limits | missed-goodbye-fails-wait is mended. So are the main cases of [release-forgets-holder](bugs/release-forgets-holder.md), [late-seal-strands-last-nodes](bugs/late-seal-strands-last-nodes.md) and [stale-peer-fails-alone](bugs/seal-fails-stale-peer.md) | **Restored in part.** Three remainders are still listed as limits: a holder that is away for over ten minutes, a table that is longer than the ceiling, and a member that is a whole fleet |
| N9 | Parts of three mended bugs were only in the journal | Every agent checks the vault for a wait. An agent notes a `chmod` as the kernel reports it. No hook starts while another machine's may run | Restored, **but** a `chmod` is lost if its file is deleted in the same instant, or before the next run of `get`. The page on permissions says so |
| N11 | A repair ended the hold on a single file | [The hold outlasts it](bugs/repair-ends-file-hold.md) | Restored |
| N14 | `mete plan` should bound what damaged reads and a wrong checksum add | It says that they come on top, and quotes a figure only for power cuts | **Not restored.** The manual and P15 say that it quotes none |
| N17 | A peak of under 256 MiB | Half a million files fit. A million do not, and a node among 1,000 takes 40 MiB where it took 33 | **Restored in part.** [The rest is open](bugs/many-files-pass-memory.md), and both misses are in bold in the manual |
| N22 | Eight rules had left the documents | It keeps all eight. Six have a test or were tried. Those on an unreadable roster and on what is set aside were only read in the code | Restored in the manual and the list of promises. The bound of 200 MiB for an endless listing was not measured again, so the promise says only "in bounded memory" |
| N23 | Four cases had been seen and not traced | The stall is [mended](bugs/last-pieces-take-minutes.md), and the late `--timeout` is [a limit of the kernel](traces.md) | **Restored in part.** The stop with no signal and the short `reused_bytes` are still listed as seen |
| C1 | Does a wait cover a crashed agent? | Yes, [until it says goodbye](who-is-in-the-fleet.md) | The pages already agreed |
| C2 | Will any cache do for a release? | For all but the pointer. No output follows an older pointer | The page on sources names the exception |
| C3 | Are all wrong copies listed? | Both unlisted cases are mended | See N1 and N11 |
| C4 | Is every shortfall a bug? | Some are limits, with a reason | The promises now explain both lists |
| C5 | Does an age in `--keep` protect a job? | No | The page already said so |
| C6 | Does a rollback always read nothing? | Only if no sync has needed that release's room | The guide says so, which N3 also asked for |
| C7 | When may `--faults` be left out? | With hashes or a seal, under `stage` or with a roster. A fleet with a secret exits with 2 | The help was wrong, and is corrected |
| C8 | What can pass the ceiling? | An overdraft, power cuts, lost or damaged reads, and a wrong checksum | The page on faults lists all four |
| C9 | What is outside `--max-reads`? | The pointer and the lists are counted. Checks are not, and a few rereads can pass the cap | P16 and the page on faults point to the one list, under A5 |
| C10 | Is 256 MiB a promise or an aim? | See N17 | It is a promise, with its miss |
| C11 | Does a stray write damage only one version? | **Not if root writes through a hard link.** The DaemonSets use such links | P60 names the miss, and the manual says to mount the data read-only |
| C12 | What changes a held version? | A repair, or a change of its permissions, which includes losing its write bits to a link | P115 says so |
| C13 | Does a full disk cost reads? | Only if another program takes the room, or the disk cannot reserve blocks | The changelog and the page of errors have that condition |
| C14 | Are stale caches and lost followers mended? | A cache that passes queries on is bypassed. A follower that is killed is down for 25 hours | The changelog says that its newer section holds |
| C15 | Does an upgrade keep all that was saved? | Yes, but for the cases in the steps | The changelog says so |
| C16 | Are the same bytes on Google read again? | Not by a later sync, if Google gives the same MD5 | The pages on sources and storage say so |
| C17 | How many copies enter a region? | About one, and more if speeds differ. **`mete plan` prices only one,** although N18 asked for more | The page on faults says both |
| C18 | Which settings must match? | Under a seal, a follower may differ in its release and files, and any node can borrow | The page on deployment has both exceptions |
| C19 | Does a node with `--seal` send only ranged GETs? | It also lists a vault that states modes | The design says so |
| C20 | How much of the disk does the twin use? | It shares a tenth with the scrub | The page on agents is corrected |
| C21 | Is rsync's `-c` always on? | On the nodes. `publish` goes by ctimes | The table says so |
| C22 | Who deletes old lists of releases? | Each command that may, and otherwise the next `--forget`. The recipe goes by their numbers | The design says so |

The pages on performance and limits now name the commit of each figure. Nothing was measured again for them. The columns for earlier releases are gone, except where an earlier release is the goal.
Those figures stay in the journal entries that the pages link to.
