# A link that leaves the tree has two meanings

**Problem.** 991d55c sealed what the vault served behind such a link, so a venv's `python3` became a copy of the publisher's. [Keeping the link](manifest.md) mended that.
But where the link brought in data from another disk, an unchanged nightly `mete seal URL --from DIR` then took that data from every copy, with a warning and status 0.

| Default | Loses |
|---|---|
| Copy what the vault serves | The venv's links, and spreads files from outside the tree |
| Keep the link | The data |
| Guess by the target: a folder is data, a file is not | A link to one large file, and a link to `/usr/local/cuda` |
| Refuse, where the vault serves a file behind the link | One night's seal, once. The last seal stays as it was |

**Decision.** Refuse, and name `--copy-unsafe-links` and `--keep-unsafe-links`. Where the vault serves nothing there, or lists the link as a link, 991d55c carried no data either, so the link is kept unasked.
The listing usually shows a followed link at no cost. Otherwise each file behind it takes a HEAD, as in 991d55c, since nginx lists no hidden name. A denial may pass, so it refuses too.

**Left.** With no URL, which 991d55c did not allow, there is no vault to ask, and links are kept with a warning. Each flag holds for all of a tree's links.

**Tests.** `TestSealAsksWhatIsMeantByALinkThatTheVaultFollowsOutOfTheTree` failed first. `TestAnOutwardLinkThatTheVaultDoesNotFollowStaysALinkUnasked` holds the other side.
