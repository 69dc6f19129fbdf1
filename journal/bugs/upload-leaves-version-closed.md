# An upload that looks like a chmod leaves a version closed

**Shows.** Under `--seal`, `cp -a` keeps a new file at 600 and a new folder at 700 until each is whole. If an idle agent asks for the modes then, it closes that entry in the version in use.
If the next release comes before the agent asks again, that version stays closed. Other users' jobs that hold it cannot open the entry. The new version has the right modes.

**Found by.** The author of [the last fix](upload-closes-held-version.md), which passes over only a file whose size has changed.

**Cause.** A file of the sealed size, or a folder, looks just as it would after a `chmod`. The agent stops asking about a version once another is in use.
It does go on asking if a sealed file was absent, so a folder that was caught half empty was opened again.

**Tried.** 7211dc3f went on asking about a closing that had come together with a changed file, and opened the old version when the vault did. A model tester then found an exposure (doubted-closing-reopens-withdrawn-file):
the publisher closes a folder over a secret, drops the secret in the next release, and opens the folder. The old version's folder opened too, with the secret in it. That is worse, so it was undone.

**Open.** To ignore such a mode would leave open what the vault has really closed, which is the worse mistake.

**Test.** `TestAnUploadThatLooksLikeAChmodLeavesNoVersionClosed` marks it, for a file and for a folder.
