# The copy is the vault's release

**Problem.** Model testers found 22 ways to get a copy that lacked files, or was half of a release, an old one or a
blend. Most were a guard that existed on one path only. A release can be named by a listing, a list of checksums, both,
or a seal, and each of those had its own checks. Mending the reported path had already left the same bug on the others
three times: for cut lists, for denials, and for a false length of 0. So each guard now has one place, which every path
passes.

| Rule | Where | Cost |
|---|---|---|
| 1. A file leaves the copy only when the vault says that it is gone. A seal that is not in doubt says so, [unless it only repeats the listing](bugs/vaults-seal-drops-unmounted-disk.md), and so does a listing that would have shown the file. Otherwise the vault is asked | `resolve.checkDropped` | A `HEAD` for each file or folder that leaves an index |
| 2. A marker vouches only for what was the same before and after it was seen | `resolve.checkMarker` | One more fetch of the list |
| 3. What is not selected is never compared, awaited or asked about | `Terms.listWanted`, `backend.WithWanted` | The folders that checksums name may be listed |
| 4. A version counts only where and when it was given | `job.Spec.Origin`, `Answer.Lag`, `checkLagging` | `--canonical` for mirrors whose ETags are counters; 1.2 s for an unhashed read from lighttpd |
| 5. Credentials and empty files are handled above the stores | `source.renewing`, `objects.Bucket.Stat` | A request for each empty object with no sum |

**What failed.**

- Dropping unselected entries from the listing. They decide whether a folder is empty, where a page of keys ends, and
  whether a folder is crowded. So they stay in the tree, and are left only out of its sums.
- Comparing a release with the last job alone. A refused or unfinished job then hid what the published copy had.
  `earlierJobs` goes back to the last that finished.
- Taking every refusal of a dropped file for a denial, and every denied `HEAD` of a marker for its absence. A model
  tester found sound servers that answer so for all missing names, or for all `HEAD`s. Each answer is now compared with
  that for another name (`TestAnOddServerPassesTheGuards`).
- Believing any answer for a dropped name. Apache's MultiViews serves `x.gz` for `x`, so a model tester's release that
  compressed a file was refused (`TestAFileThatAnswersForADroppedNameIsNotThatFile`).
- Counting the port in a vault's origin. Peers often reach one server through tunnels on different ports.

**Left.** A first sync has no earlier copy to compare with, so it cannot tell a denied or unmounted folder from an absent
one. A seal beside the data still needs the whole listing, whatever is selected.
