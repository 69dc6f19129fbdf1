# Sharing the listing

**Problem.** Every node walked the tree twice before it could speak to a peer. In the outside check, 16 agents and 300 folders made 9,740 requests for one changed file.
[The design page](../docs/design/shared-listings.md) has the result and its argument.

## Choices

| Question | Choice | What was passed over |
|---|---|---|
| What is shared? | The answer of `Source.List`, and nothing above it | Sharing the resolved job would also have spared the requests for hidden files. But each guard depends on the node's own last sync and flags, and would have needed a second argument |
| When is it fresh? | If it began after the question arrived | An age by the lister's clock would spare a walk, and fails when that machine is paused. A cached listing for each marker fails when the publisher forgets the marker |
| How does it spread? | One lister for each 64 members sends it to all of them | A tree of relays, or a tracker, would need fewer listers. It would also need a second protocol |
| With liars? | One more member than may lie gives the same hash | A drawn quorum would serve fleets with 64 or more liars, which now share nothing. It needs the seed's guards, and those fleets should have a seal |
| Small trees? | Never shared. A node that does not know the size begins to list, and asks after 32 requests | Asking first would put a handshake, or a dead lister's 3 s, into every small sync |
| A backend's memory? | A listing is shared only if the vault has shown no odd habit | Sending what each backend has learnt would be a format for each habit |

## The wrong copy

The first form trusted that one URL shows every node one tree, and checked that only by three samples. A model tester put the lister on a mirror that was a night
behind, with no marker. All four nodes said done with the old release, where before only the lagging one did. Nobody read from the vault, so nothing contradicted the listing.
The wrong guess was that a fresh listing is as good as one's own. It is only as good as the lister's server.

A node now needs evidence of its own: a store with one state, or a marker or seal that is new to it and that the lister saw too. A mirror that rsync is filling can show
the marker before the data, so the same servers must also have answered both nodes. That costs the sharing for a web tree with no marker and no seal, and on a
night when neither has changed. Each node then walks as it did before. The rule that a listing's newest file may not be older than the last one's went, as it proved nothing more.

`TestAnAgentThatSeesAPageOtherwiseListsForItself`, written for the first form, had no marker to share under. A row of `TestANodeListsForItselfWhereItSeesAnotherTree` took its place.



## Figures

Each is of one run, on three cores of a busy machine, with a marker and `--faults crash`. Every copy was compared with the source.

| Case | a45b5564 | Now |
|---|--:|--:|
| 16 agents, 300 folders, `mete vault`: requests for one changed file | 9,740, as reported | 825 |
| 32 `get`s, 540 folders, nginx at 1,000 requests a second: first copy | 75,701 requests, 77.2 s | 12,050, 14.0 s |
| The same, one changed file | 73,737, 74.6 s | 6,460, 10.3 s |
| The same, no change | 49,065, 50.1 s | 50,268, 50.7 s |

One lister would need about 2,000 requests there. The rest were not traced; processes that start seconds apart make several listers.
No rival shares a listing, and none was run. The 22 outside checks of missing files and blended releases all hold.

## Newcomers

A new agent asked eight random nodes whether they had begun its job, and then waited out `--settle`. With two holders among 60 addresses, 4 to 8 of 10 newcomers had
not begun after 30 s. An agent that has begun no job now goes on asking, and all 10 had begun, in the one run that was made. Agents that have a job still ask once, so a
change that all see together costs no more calls than before.

## Left

- A node whose selection no lister has, such as a follower that keeps a part, lists for itself.
- Unchanged listings are sent again in full. Nothing was measured for a million files sent to 64 nodes.
- A `get` that lists for late askers holds a second list of files for that time.
