# Versions and manifests that a cache may have given

A file's version counts only if a hash judges the file, its listing bears it out to the second, or it has been asked for past the cache. This stands.

## The problem
Listings went past caches, but `HEAD`s and manifests did not. An HTML index shows minutes in no known zone, or no time, and nothing lists a hidden file.
So a cache's old or withdrawn version passed among new files, and a marker vouched for half a list.

## Options
| Option | Verdict |
|---|---|
| Infer more from the index's times | Not enough. It cannot tell two versions of one minute apart, and has nothing for an undated file |
| A query on every `HEAD` | nginx's cache fetches the whole file for each, also where a hash or an exact time makes that needless |
| One query for all nodes, made from the entry | The cache would fetch each file once, but keep it through any change that the entry does not show |
| Refuse such sources | The manual shows them as working, and plain nginx cannot be told from its cache |
| **One more `HEAD`, with a new query, once the hashes are known** | Chosen. The web backend notes the versions in doubt, and `source.CheckCaches` asks about those that no hash judges |

A file that differs is refused, since its reads would come from the same cache. A manifest is fetched past the cache instead.
At first that was done only once a cache had shown itself, which [gave wrong copies](bugs/caddy-hides-nginx-cache.md). Now a manifest, the seal beside the data and an unlisted marker are always asked for past it.

`staleAmong` was to go, but stays. No query bypasses nginx's `open_file_cache`, so there the index's times are the only evidence.
They now also refuse a file of nginx's own, by itself and in either direction, if no zone explains its time.

## What it costs
- One more `HEAD` in each listing for each such file, on nginx or where answers have an `Age`. nginx's JSON index, Caddy's plain files and hashed files cost nothing more.
- A cache that turns `HEAD` into `GET` fetches each such file once for each node and listing. A manifest, `--trust-cache` or `--allow mirror` avoids that.
- Such a cache fetches `--checksums` and `--seal` for each listing too. Polls still take its answers, so an agent may notice a change only when the cache does.

## What remains
- [The cost of each look](bugs/cache-refetches-unchanged-tree.md) is open, and [a cache that cannot be bypassed](bugs/aged-file-cache-is-refused.md) is refused.
- A single file or a manifest whose server refuses the query, or whose cache ignores it, is taken as the cache has it. Signed URLs and CDNs do so, and the manual lets a seal
  come through any cache. Only a list for which a marker is to vouch is refused then.
- Behind `open_file_cache`, an old file [that fits the index](bugs/open-file-cache-passes-for-zone.md) still passes.
