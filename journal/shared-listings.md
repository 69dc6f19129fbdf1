# Sharing the listing

**This feature has been [deleted](each-node-lists.md).**

**Problem.** Every node walked the tree twice before it could speak to a peer. In the outside check, 16 agents and 300 folders made 9,740 requests for one changed file.
[The design page](../docs/design/sources.md#each-node-lists-for-itself) has the result and its argument.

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

## The rules in detail

### When it applies

A node asks for a listing if all of these hold. Otherwise it lists for itself.

| Condition | Why |
|---|---|
| The tree is on a web server, S3, Google or Azure | A path may be another disk on each node. Reads from Hugging Face go by the commit that the node has listed |
| The node has [evidence of its own](shared-listings.md#the-rules-in-detail): a new `--marker`, a new seal beside the data, or a store with one state | The lister's server may be a mirror that is behind |
| It takes over 16 pages and `HEAD`s | Asking would save little. A node that does not know the size makes up to 32 requests to find out |
| `--faults` is given, `--rule` is not `direct`, and fewer than 64 members may lie | Something must bound the number of liars |
| The vault has shown no habit that may differ between readers | Such habits are redirects of single files or folders, a refusal of `HEAD`, archived objects, one ETag for objects of different sizes, and served times that differ from the listed ones |

A `get` shares only its first look at the vault. An agent shares every look.

### Who lists

The members are sorted by region, and cut into groups of up to 64. Each group has an order that follows from the source and the
selection. A node asks the first member of its group that answers, among those that rank above it and among the first 16. The first
member therefore lists for itself, and for its group. A follower uses a group in its own region. With no roster, the addresses of
`--join` are ranked in the same way. A lister takes up to 256 questions at once, and further nodes go on to the next.

Where *t* members may lie, the first *t* + 1 list, and a group has up to 64 × (*t* + 1) members.

### Why a taken listing is as good as one's own

**It is of the same tree.** A question names a hash of the URL or endpoint, the selection, the marker and every option that bears on
listing. A lister answers only if its own last listing had the same hash.

**It is of the release that this node sees.** One URL may lead two nodes to different mirrors, caches or replicas. So one of these must hold:

- The vault is AWS S3, Google's own endpoint or an Azure account's primary one, over HTTPS. Those have one state for all readers. A
  multi-region access point and any other store that speaks S3 do not count.
- The node asks for the marker and the seal by name, past any cache. One of them differs from what it saw for its last listing. The lister
  saw the same two, both before and after it listed. If only the seal is new, it must also fit the listing and check the bytes.
  The same servers must have answered this node and every request of the lister's, by name, address and port, redirects included.
  A loopback address counts only on the same machine.

A marker that has not changed shows nothing, since the publisher may have forgotten it. Each node then lists for itself.

A mirror that is being filled may show the marker before the data, which is why the servers must be the same. A lister with other servers
declines, so each mirror gets a lister of its own. mete cannot see behind one address, so the servers behind a load balancer must not show a marker before they have its data.

**It is as fresh.** A lister never answers from memory. It gathers the questions that have arrived, closes that batch, and only then
makes the first request of a new listing. Later questions wait for the next batch. So the listing begins after the node has asked, and
ends before the node has it, exactly as the node's own would. No clock is involved. It follows that:

- A `get` that begins after a change is never given a listing from before it.
- A node never takes a listing that was made before its last one.
- An agent's checks of the marker, before and after its look, still enclose the whole listing.

The lister shows that the tree stood still [as any node does](looking.md#the-rules-in-detail). So a second batch for an unchanged
tree takes one walk.

**No liar decides it.** A node takes a listing only if *t* + 1 different members name the same SHA-256, over mutual TLS, in answer to
its own question. At least one of them is honest, so the points above hold. The body must have that hash before it is decoded. If
the members disagree, the node lists for itself. Followers never count.

**It is checked like any input.** The body goes to a temporary file, and has at most 4 GiB. Its names, links, modes and sizes pass
through the code that checks a vault's listing, under [the same limits](../docs/limits.md). Its pages may name nothing outside the tree.

**It has all that the guards need.** Modes, mount points, dead links, what the index may hide, and the sizes of crowded folders travel
with the files. A test fails if a listing gains a field that does not.

### If credentials differ

Two nodes' credentials may show them different files of one release. So a node also lists for itself if:

- Its own requests for the top of the tree, for one other page at random and for the newest file do not match the listing. These also
  show that the node may read the vault.
- The listing drops files that the node had, and the vault still serves it one of four that it asks about.
- The vault has contradicted this very listing before, in a read or in a page that an agent checked. The state folder remembers that
  for the next run.

These are samples. A first copy can lack a file that only this node's credentials would have shown, unless the difference is in one of
those pages. An agent then finds it as it checks its pages.

### If a lister fails

A node can always list for itself, so a lister that fails costs only time. Errors are not shared, and each node gets its own from the vault.

| The lister | The node |
|---|---|
| Refuses the call, or has another source or server | Asks the next at once. With none left, it starts to list after half a second, and stops if one appears within 13 s |
| Does not answer | Asks the next after 3 s, and starts to list after 7 s |
| Falls silent for 10 s, makes no request for 30 s, or fails | Asks the next. After three such listers it lists |
| Finds the tree changing | Waits as if it had found that itself, up to three times in a row. Where peers may lie, this counts as a failure |
| May lie, and takes 10 s longer than twice the quickest, or 10 minutes | Lists |

Where peers may lie, others can have a member make at most three listings for each of its own. A liar can still make the fleet list
as if nothing were shared, which costs requests and no reads.
