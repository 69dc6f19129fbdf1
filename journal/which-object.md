# Which object is meant

2027-01-05. A file is named by its path after redirects, with its query less known credentials, and its ETag. This stands.

**Problem.** A job was named by sizes and ETags alone, on the guess that an ETag names bytes. It names them only within one URL.
With two files of one size and age, fetching the second over the first kept the old bytes and said done, on nginx, Apache and
Caddy alike. So did a redirect that moved overnight, and one that moved in mid-read was not noticed. But peers must still be
able to use their own hosts and credentials.

| Option | Verdict |
|---|---|
| The whole URL | Splits a fleet that uses mirrors or signed URLs |
| The path as given | Misses `/latest` |
| The final path, and no query | Blends `get?id=1` with `get?id=2` |
| The final path and the whole query | A redirect to a signed URL differs at each request |
| The final path, and the query less known credentials (chosen) | An unknown credential makes peers disagree aloud, and `--canonical` mends that. A known one that also chooses the file is not caught |
| Compare a sample of the bytes | Billed, and two builds of a genome can agree in any sample |

These were reasoned out; only the chosen one was built. The query is kept as a hash, since it may hold a secret that we did not recognise.
The S3 bucket counts as a host: replicas have other names, and S3's ETags do not come from the clock.

Each read follows the redirects again, and is refused if it ends elsewhere. Pinning reads to the first target would let a sync finish across a
switch, but signed targets expire, and the source would need state to renew them.

A redirected `/latest/` that moves to a new folder makes every file a new object, so all of it is fetched again. That is the price of not
trusting ETags across paths. Only a hash can safely bring it down.

## The rules in detail

Without `--seal`, mete identifies a file by its path after redirects and its ETag. The host, the
bucket and the credentials are not part of that, so each region can use its own mirror. If `/latest`
is redirected elsewhere in mid-sync, `get` stops and an agent moves on to the new version.

Mirrors may give the same bytes different ETags. If that splits a roster so that no part can finish,
its `get`s move to one job that goes by the hashes alone. That needs `--faults crash`, a hash for every file,
and some mirror that more than `--beta` of the members read. Such a copy's files are read again if you leave their hashes out.

A file with no hash stops the sync if it is redirected to an older one than a JSON index lists. An HTML
index gives at best minutes, in a zone that it does not name, so there every redirected file with no hash
stops the sync, as does one that no index lists. A file that is redirected together with its index does not count. `--allow mirror` lifts
both refusals, for `mete seal` too. No time can tell a mirror that was filled first from one that is behind.

mete renews its connections after a minute, or ten if they are never idle. So it follows a name that
moves to another server.

A query counts as part of the path, except for known credentials such as `token`, `sig`, `expires`
and `X-Amz-*`, which must not select the file. Give `--canonical /the/usual/path` if a mirror has
another path, a credential has an unknown name, or redirects lead somewhere new each time. It
replaces the path, the query and the redirects, so do not use it on a URL like `/latest`.

Peers need not agree on the query to which a file with a hash is redirected, so that may name each
reader. Unless the file's ETag is a hash too, their own URLs must have the same path and query.

An ETag that is neither a hash nor a time, such as `"v1"`, means something only on its own host. If
such a file has no hash, peers work together only if they name the same host, in their URL or in
`--canonical //usual.host/path`.

Otherwise, within one dataset, the same path and ETag on two hosts mean the same bytes. So if one
fleet syncs several datasets, give each its own name with `--dataset`, on every node. If a peer moves
to another host or S3 endpoint whose ETags are not hashes, but times or counters, it stops and asks for
`--canonical`. Give the usual path once if the host is a mirror, or always give a new name if it has
other data.
