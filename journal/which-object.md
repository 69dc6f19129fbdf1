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
