# What `mete/11` changes, and what it leaves out

The protocol's name may change only once between two releases. So before `mete/11` was settled, each open bug was asked whether its mend needs a new or changed message.

## Changes since e4c7020e

| Where | Change |
|---|---|
| `Hello` | It names `mete/11`. |
| `Claims`, `Answer` | A claim and a holding can have the tag `Digested`: a spare value of an old byte, and then 8 bytes of a digest. A claim's tag is signed. |
| `Volunteers` | New. It names the members that have offered to read a small job. |
| `Recipe` | A delta of a piece with a weak root ends with a cryptographic proof. Deltas of blocks travel only under a seal. |
| `mete-section` | New. A seal's list of files and its history travel between nodes, before the job. The caller sends a byte every 5 s ([why](bugs/frozen-list-receiver-holds-get.md)). |
| Shared listings | Their call is gone, with package `listshare`. |
| `mete-lend` | A request can be the word `content`, which gets no reply. |
| `mete-thanks` | New, and empty. A borrower that has every piece releases its lenders. |
| `mete-introduce` | The caller adds its token and the secrets of its earlier runs. A follower that is leaving may add its own secret last. The answer 2 now means that the callee is leaving. Tethers are gone. |
| `mete-goodbye` | New. A node on no roster reveals its secret, and may hand on its roll. A node that stays sends an empty line in place of a secret, and a follower's roll gives only goodbyes ([why, and the cost](rolls-that-outlast-crashes.md)). |
| `mete-roll` | New. It returns a node's roll, on which a run that has said goodbye is marked `left` ([why](bugs/replaced-run-returns-as-ghost.md)). An entry that a member has only from members that may lie is marked `hearsay`. |
| `mete-status` | A report gains `may_lie`, `checked`, `token` and `roll`. `met` has bare addresses. |
| `mete-status-fresh` | The answer has the check's number. |
| `mete-nudge` | The first message has the first four tags. |

`FuzzDecode` in `wire` has a seed for each frame, with and without the new tag. `FuzzReadRoll` and `FuzzReceive` cover rolls and notifications. Loans, introductions and goodbyes have no fuzzer.

## Mended for this protocol

[gets-linger-after-borrowers](bugs/gets-linger-after-borrowers.md) needed a message. [full-follower-awaits-gone-members](bugs/full-follower-awaits-gone-members.md) turned a flag into the tag, which costs 8 bytes a claim for files with such a digest, and nothing for others.
[rollout-bills-wiped-member](bugs/rollout-bills-wiped-member.md),
[one-follower-takes-all-loans](bugs/one-follower-takes-all-loans.md) and [one-follower-shuts-out-all](bugs/one-follower-shuts-out-all.md) needed none; see [the choices](places-by-lot.md).

## Open bugs whose mend would change the wire

These were judged from their journal entries and tests, and no mend was tried. Each touches what members sign or when they may leave, where a hasty change can give a wrong copy or strand a fleet. None occurs in a quiet sync under a seal.

| Bug | What it would need |
|---|---|
| new-roster-strands-last-followers | A done message that endorses the data and not the job. |
| purged-cache-still-fails-fleet, early-checksums-stick | The number of the try in what is signed, and agreement on it. |

## Open bugs that need no message

| Bug | Why not |
|---|---|
| flip-convicts-honest-peer, stale-cache-convicts-peer | No message can tell such a peer from a liar. What it reports of others is its own affair. |
| stale-peer-fails-crash-fleet | The mend is another reader in the second try. That changes the orders, which all nodes must compute alike, but no message. |
| flip-strands-hashless-fleet | It needs a second read, which the budget decides. A peer that has signed its bad read cannot take that back in any protocol. |
| fast-clock-stalls-fleet | Each node can judge a seed by the vault's clock. |
| processes-share-room-and-jam, taken-room-rebuys-small-files | They are about one machine's disk. |
| equal-files-use-up-ports, aged-file-cache-is-refused, stale-etag-defeats-cache-bypass, cache-refetches-unchanged-tree, repeat-crosses-its-answer, idle-agent-misses-closed-file | They lie between one node and the vault. |
| long-links-delay-blame, misled-peer-crawls | A visit's time limit is the visitor's own. |
| hostile-followers-slow-sync | Each node chooses its own neighbours. |
| many-files-pass-memory | It is about one process. |
| Old bytes after a power cut at the source, files lost on a full disk, a publisher that is shut out (no tests) | No peer has a part in them. |
| A paused member did not finish, and the cases under "Seen" (no tests) | Their causes are unknown, so nothing can be said. |

The bill with liars and no seal, old seeds, and stores that overwrite under one ETag were left out of this round.

The marks that peers send about their files have one more kind, `T`, which carries hashes of the listed times of writing ([why](bugs/list-ties-old-bytes-to-new-version.md)).
