# An upload that looks like a chmod leaves a version closed

**Showed.** Under `--seal`, `cp -a` keeps a new file at 600 and a new folder at 700 until each is whole. If an idle agent asked for the modes then, it closed that entry in the version in use.
If the next release came before the agent asked again, that version stayed closed. Other users' jobs that held it could not open the entry. The new version had the right modes.

**Found by.** The author of [the last fix](upload-closes-held-version.md), which passes over only a file whose size has changed.

**Cause.** A file of the sealed size, or a folder, looks just as it would after a `chmod`. The agent stopped asking about a version once another was in use, unless a sealed file was absent or denied.

**Fix.** The agent still closes the entry, since to leave open what the vault has really closed is the worse mistake. But if the answer that first shows a closing also shows a file with another size or time
than the sealed one, the agent goes on asking about that version, as it does for an absent file. So the entry opens when the vault opens it.
The first try marked only an idle agent's answers. On real processes with a path for a vault, a job applied the folder's closing first, so the rule now covers every answer.
A `chmod` that is seen before any upload keeps its version closed, as before.

**Cost.** A folder that is closed and rewritten between two answers, and is opened later, opens in that version too, with its old files. No answer tells that from `cp -a`.
If the vault's times never were the seal's, every closing counts so. Each such version is asked about at growing intervals until it opens or is pruned.

**Still open.** The agent keeps its questions in memory. If it restarts after the closing, and the next release comes before the next answer, the version stays closed.
To ask about a kept version after a restart, it would need that version's sealed modes, which are not on record.
The same holds, with no restart, if the vault is a path and its top folder is made anew, since the job keeps only what both the seal and that folder allow.

**Tests.** `TestAnUploadThatLooksLikeAChmodLeavesNoVersionClosed`, in which the rows of those two cases are marked, and `TestAChmodThatCameBeforeAnUploadKeepsItsVersionClosed`.
The file's row now gives the upload a later time, since four minutes of the test's clock pass within one second of the disk's.
