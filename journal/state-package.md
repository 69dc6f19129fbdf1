# One owner for the state folder

**Problem.** `store` had four jobs, and five packages kept names in the state folder, each with its own encoding and its own idea of a lost file.

**Chosen.** `disk` has the file system, and `state` the folder: its names, lock, logs and small files. `state/names.go` lists each name with its lifetime and the cost of its loss.
That list decides what is archived with a job, and by which names a folder is known as mete's. Each package declares a `state.File[T]` for its names.

Declaring the typed files in `state` itself was the other option. It would have had to import the types of `depot`, `intact` and `fetch`, which lie above it.
Publishing stays in `store`, as it uses too much of the pieces' code.

**Older formats.** `store/upgrade.go` reads the two earlier receipts, and `replica/upgrade.go` converts the records of d013375 and 0790001 as they are read. No branch in these packages was
found to serve only an unreleased build: the note `last-night` and the folder `earlier/copy` looked so, but 0790001 wrote both.
`TestWhatRelease991d55cSavedIsNotReadAgain` holds the importer to twelve archives that 991d55c made.

**One outside check needed correcting.** That of rot on btrfs demands that the journal's first bytes occur once in the disk's image. Publishing now appends to that block, and btrfs
leaves the old version of it in free space. The copy flips the bit in every occurrence, which damages no less:

```diff
-        assert whole.count(needle) == 1, whole.count(needle)
-        f.seek(whole.index(needle))
-        f.write(bytes([needle[0] ^ 1]))
+        assert needle in whole
+        f.seek(0)
+        f.write(whole.replace(needle, bytes([needle[0] ^ 1]) + needle[1:]))
```
