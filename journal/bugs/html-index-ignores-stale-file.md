# A cached old file was copied beside the new release, though the index showed its age

**Found by** a model tester, on the sources. Release dea0d410 has it too.

**How it showed.** nginx had an HTML index and `open_file_cache`. Ten seconds after a release, `get` said done with the new marker and
one old file. Caddy behind a cache did the same, and so did lighttpd within a second of a release (lighttpd-stat-cache-mixes-releases).

**Cause.** A `HEAD` was held to the listed time only for nginx's JSON index.

**Fix.** A file that is served older than Caddy lists it is stale. So is one of an HTML index, if no time zone explains its age, or if a file of
the same hour shows another zone. Such a file is refused, as on a lagging mirror, unless a hash or a seal will judge it, or you give `--skip-unfit-seal`. We believe any zone that no such
file contradicts, because countries change their zones, and a false alarm would refuse a sound tree for good.
On lighttpd, the second `HEAD` of each file now comes after that server's cache has expired.

At first a stale file failed the listing itself. A model tester found that this refused a sound proxy, which served files with earlier times than it listed,
even with checksums (proxied-files-called-stale).

**Cost.** Each listing of lighttpd takes 1.2 s longer. Such a proxy needs a manifest or that flag, as in [mirror-filled-first-is-refused](mirror-filled-first-is-refused.md).

**Left.** An HTML index gives only minutes. A cached file goes unseen if it is under a minute older, if a zone explains its age, or if no
other file shows the zone. mete does not read the index's sizes, which would show some of those. That is [reverse-cache-mixes-tree](reverse-cache-mixes-tree.md).

**Tests.** `TestAFileThatIsServedOlderThanItsIndexShowsIsNotCopied` in internal/fleettest, and `TestAServersOwnFileIsStaleOnlyIfNoZoneExplainsIt` in internal/source/web.
