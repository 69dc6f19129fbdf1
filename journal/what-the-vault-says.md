# What the client assumed of the vault

2027-01-05. Confirm a listing by a second one, refuse what is plainly not the data, and say what cannot be known. This stands.

After wrong copies came from the source and not from the protocol, we listed what `source`, `seal` and the job's making assume, and broke each
assumption. The servers were nginx 1.22, Apache 2.4, Caddy 2.6, versitygw and MinIO, with objects from awscli and rclone. "Test server" means
a handler in the tests, and not one of those. Sums, and ETags that stay the same, have their own entries.

| Assumption | Broken on | Before | Now |
|---|---|---|---|
| An ETag names the bytes | nginx, Apache, Caddy | The old file, exit 0 | [which-object](which-object.md) |
| A URL leads to one object | test server | Old or blended bytes, exit 0 | likewise |
| A redirect leads to the data | nginx, to a login page | The page as the copy, exit 0 | Refused, if it is HTML under another name |
| A listing has every name | nginx, dot files | Left out in silence | A warning. `--checksums` and the seal add them |
| The vault has all of `--checksums` | nginx: removed, denied, or hidden by a fallback page | Left out, exit 0 | An error |
| Only files matter | nginx; S3 markers | Empty folders vanished | Kept |
| Links and modes are of no account | nginx, both S3s | Dropped in silence | A warning, or carried by the seal |
| Broken links and FIFOs hold nothing | nginx | Dropped in silence | A warning |
| A tree stands still while it is listed | test servers; a growing file on nginx | A tree that never existed | Listed again |
| A listing ends | nginx, one link to `.` | 41 copies of the tree, exit 0 | An error |
| | two links | No end, and no word | An error |
| A file is served as it is listed | test server | Not compared | Another size is an error |
| A weak ETag stays weak | Apache, in a file's first second | Refused | Waited out |
| What lies at `URL.seal` is a seal | nginx's fallback page | Not asked under the crash rule | A warning |
| A seal is tonight's | both S3s, nginx | Used, if the sizes matched | [seal-format](seal-format.md) |

These were refused before and still are: HTML listings, Caddy's JSON, `sub_filter`, `gzip_static always` on a file of several pieces, and S3 URLs
that are signed for GET alone.

Not mended, and stated in [sources.md](../docs/sources.md): an index file that holds `[]` makes its folder look empty on nginx; MinIO and versitygw
each listed only `a` after uploads of `a` and `a/b`; a forced `Content-Encoding` on a single small file would be kept as sent.

## Listing twice
Repeating every HEAD would double the dearest part. Instead the folders are walked before and after the HEADs, and their names, sizes and times compared.
S3 is listed again only if it differs from the same process's last listing, so an idle agent pays nothing more there. On HTTP an agent now lists each folder twice at a look.

## Loops
The bound of a million entries was meant to end loops. Breadth first, two links reach it only after half a million requests, and one link never does, since the
kernel gives up after 40 and nginx then calls the link "other". A limit on depth would refuse honest trees, and so would "this listing equals an ancestor's": a hundred
nested folders named `d`, made in one second, look just like that. So the walk goes depth first, and calls it a loop when it meets a dead end below 16 equal listings.

## Links
A link that looks harmless can leave the tree through another: with `here -> .`, the target `here/..` is outside. So a target may climb only at its start, and nothing may
lie below a link. `TestAcceptedLinksStayInside` makes random trees of accepted links, and asks the file system where they lead.

## Wrong guess
The first version took any fatal answer about a seal for "there is none". On Apache a seal written a moment before was then ignored without a word, as its ETag was still weak.

## The rules in detail

### Recognising an ETag that is only an mtime

mete recognises such an ETag by its form, or because it spells the time in `Last-Modified`. It
treats any other ETag in the same way if it comes with that header and not from an object store,
however much it looks like a hash. It cannot recognise a hash of an mtime that the server never
shows.

An S3 ETag counts as a placeholder if it is short, regular or shared by objects of different sizes.
The object's time is then part of its version. A constant ETag that looks random cannot be
recognised on a single file, or in a tree whose files all have one size.

### Caches

mete believes no single answer.

- **A `HEAD` must agree with the listing.** If it shows another time, or on S3 another ETag, mete
  relists the tree for two minutes to let a cache catch up, and then fails. It also fails if a file
  or folder is not found although three identical listings name it. An HTML index gives only minutes,
  in a zone that it does not name. There a file counts as stale if the index is further ahead of it than of other files, by more than a change of the clocks explains.
  With that index, or Caddy's, a stale file fails a `get` at once, unless it has a hash or you give `--allow mirror`. An agent waits.
- **A read must agree with its request.** It must be as long as its range, and be encoded as the
  file is. A size of 0 that no listing confirms is tested by requesting one byte.
- **Every request that reads no data has `Cache-Control: no-cache`.** nginx's `proxy_cache` ignores
  that header, so a tree's listings also have `mete-fresh=RANDOM` in the query. A listing that still
  comes with an old `Age` is an error, although in mid-sync it is first retried for 20 s. A vault
  with a slow clock makes every answer look old, which mete allows for once five answers in a row
  have had the same `Age` and a later `Date`.
- **`mete vault` repeats that query in each answer,** so a cache that ignores it is an error even if
  it gives no `Age`.
- **If the server refuses that query,** or the URL's own query may select the tree, mete also
  requests the plain name. That answer counts only if it is the same or clearly comes from no cache,
  which means that it has no `Age` and is not from nginx.
- **If the server is up but fails every request with that query,** mete gives up after about two
  minutes, or fifteen if the server stays silent, and suggests `--seal` or `--trust-cache`. A real
  outage is waited out.

With `--trust-cache`, mete requests only the plain name and believes the answer.

### Files that are overwritten in place

A file that is overwritten while it is being served could blend two versions in one answer. With no
hash or seal, mete takes these precautions:

- It does not read a file in the second in which it was written, because another write in that
  second would keep the ETag.
- It accepts a chunk only after a later `HEAD` shows the same ETag. One `HEAD` serves all the reads
  of the file that arrived before it, and a slow read gets one each second.
- lighttpd shows a write only at its next tick, so there that `HEAD` waits 1.2 s, and so does each listing.
- nginx's `open_file_cache` hides such a write from `HEAD`, so a listing of the file's folder must
  agree too, wherever a redirect leads.
- In a tree on nginx, that listing shows the very time and size that the ETag is made of. If it
  bypasses caches and the file is not redirected, it replaces the `HEAD`s, so one request confirms all
  of a pack's files in one folder.
- A folder of over 1,000 files is listed in this way only if that spares a `HEAD` for every 100
  entries, and never past 50,000. Otherwise each small file gets its `HEAD`, and the folder is listed
  once, before `done`. If the files are redirected away from their folder, it is listed for each read,
  and 5,000 such files took 369 MB of listings.
- A single file that is served although its folder's listing lacks it is given two minutes to leave
  the cache.

A file that no listing covers [can still blend](bugs/cached-overwrite-blends.md) behind
that cache, so publish by renaming.

### Odd servers

- A server that hangs up on names that start with a dot, as nginx does for `return 444`, looks as if
  it were down. With `--allow hang-up`, or `--skip-denied-links` for `mete seal`, the hang-up
  counts as a denial.
- A server that follows a link back to a parent folder has an endless listing, which is an error.
- Bytes are kept as they are sent, so a `Content-Encoding` that the server insists on is not undone.
- An index file that holds `[]` is refused. One that holds a well-formed listing is taken for its
  folder's listing.
- A single file that is served as `text/html` without an extension like `.html` or `.xhtml` is
  taken for a maintenance page. It is refused unless you give a hash, a seal or `--allow web-page`.
