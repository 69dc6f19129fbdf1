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
