# HTML indexes

**Problem.** Most public mirrors list folders as HTML, and were refused.

**Options.** Taking the links of any page reads the most sites. But a maintenance page, a README or
a page that was cut off then lists fewer files, and a nightly copy would lose the rest. So a page
counts only if all of these hold, and otherwise the sync stops and names the flags that need no
listing:

- It has no ETag or `Last-Modified`. Those show a stored page, such as the `index.html` that wget
  leaves, which may be stale. This also refuses Apache's `TrackModified`.
- Its title is `Index of` this folder, or Python's `Directory listing for`.
- It ends with `</html>`. The tokenizer is used, since the parser supplies a missing end.
- No link into the folder has a query other than for sorting, which might be a next page.
- No entry leads to another folder or host, and an empty index has no script.

Caddy answers in JSON when asked, so its HTML is never parsed. Its source shows that it reads only
10,000 entries of a folder and says nothing, so a listing of about that many is refused.

**Sizes and times** in an index are rounded and in no fixed zone, so they are not read. Every file
takes a `HEAD`. A second walk would not show a file that was replaced in between, so every file
takes a second `HEAD` too. With no listed size to contradict it, an error page with status 200 could
pass for a file, so HTML under another name needs a hash. The check for nginx's `open_file_cache`
needs listed times, and so still needs the JSON index.

**Denied names.** Apache leaves out of its index whatever it would answer with 403, so a folder with a
wrong mode was at first deleted from the copy. A peer now asks for each file or folder that its last
job had and the index lacks, and stops if that is denied.

**Found with real servers.** Apache 2.4 gives no `Content-Length` in its answer to `HEAD` for an
empty file. That is now confirmed with a `GET`, which costs no chunk. The shared suite runs against
nginx, Apache and Caddy, and `FuzzIndex` covers the parser.

## The rules in detail

- The permission bits of files and folders are carried. The top folder's only limit who may look
  into the copy.
- Files get [the times that the vault gives](source-times.md#the-rules-in-detail).
- Symbolic links are recreated as they are, even if they are absolute or leave the tree.
  `mete seal --copy-unsafe-links` seals what such links lead to instead, including any hidden files
  there. If the vault at its URL serves files behind one, `mete seal --from` refuses until you give
  that flag or `--keep-unsafe-links`.
- An HTML page counts as a listing only if the server made it, it is whole, and it is titled
  `Index of` that folder. Any other page, such as an `index.html`, stops the sync.
- Apache's index leaves out whatever it denies, and nginx's whatever it cannot look up. A first sync
  cannot see that. A later one stops rather than drop such files from the copy, and so does
  `mete seal` if its last seal had them. `mete seal --skip-denied-links` leaves them out, and peers accept that
  from any later seal too, as long as each was made with the one before it at `--out` or `--reuse`.
- Caddy lists at most 10,000 entries of a folder, so mete refuses a listing of about that many. It
  cannot notice any other `file_limit`.
- Caddy's listing, like an HTML index, takes two `HEAD`s for every file.
- MinIO does not list `a/b` while an object `a` exists.
