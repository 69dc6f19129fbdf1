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
