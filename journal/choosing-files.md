# Choosing part of a tree

**Problem.** mete could not leave out a subfolder, so nobody could take part of a public mirror.

**Decision.** The release is found as before, and then narrowed once, in `resolve`. The job is named by the selected files and not by the globs, so two spellings of one selection share their reads.

| Question | Options | Chosen, and why |
|---|---|---|
| A seal of the whole release | Each peer reads the table's entries for its files; or the fleet shares the whole table, and the job says which entries to skip | Skipping (`dataset.Gaps`). The trailer vouches only for whole pages, and with the first option a scattered selection has every peer read the whole table. That was not built. A job without gaps keeps its name. The price is that a new seal is a new job even if no selected file changed: an agent reads the seal and makes a standby |
| Listing what is excluded | Always; never; or only where something needs it | The last. A seal that is found beside the data is checked against a hash of the whole listing, and a marker may lie anywhere. A folder that is passed over keeps its entry, or its parent would seem empty and be copied. S3 has no folders to pass over, and is listed whole |
| A folder in `--files-from` | All below it; or an error | An error. `find . ! -name '*.bam'` prints folders too, which would bring every `.bam` back |

## Beside rclone

400 random sets of globs were given to `mete plan` and to `rclone lsf` 1.73.3, on a local tree of 64 files. 374 gave the same answer, of which 56 selected some files but not all. The other 26 are of three kinds:

| Glob | rclone | mete |
|---|---|---|
| `--include dir/` | No file | All in the folder, as `--exclude dir/` means in both |
| `[!a]` | `!` or `a` | Anything but `a`, as in a shell |
| `--include 'a**'` | Fewer files (26 for 40); it seems not to enter folders that do not match themselves | Matches at any depth |

## The rules in detail

- Under a seal for the whole release, the fleet reads its whole table, and only the selected files.
- Narrowing a selection never drops a file that mete did not put there. A selection of no file is
  refused.
- A change outside the selection costs an agent no reads. If the release is sealed again, the agent
  reads the new seal, and `current` stays where it is.
- Unless a seal lies beside the data, a file that is not selected may keep changing, or have a name
  that mete would refuse. So may a folder that has only such files.
- On a web server or a path with no such seal, mete does not list the folders that are excluded, or
  that no `--include` can reach. For that saving, start each `--include` with `/FOLDER/`. It does list
  the marker's folder, and any in which a line of `--checksums` may name a link to a selected file.
