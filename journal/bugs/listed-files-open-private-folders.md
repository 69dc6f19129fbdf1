# `--files-from-checksums` opened private folders

**Found by** a model tester, on web servers and folders.

**How it showed.** Folders of mode 700 and 750 arrived as 755.

**Cause.** Only the named files were asked about.

**Fix.** `source.TakeModes` finds the mode of each folder above them. `mete vault` sends those with each
file's answer, so nothing is listed. A first fix put the modes in the job, which split peers on `mete vault`
from those on a web mirror (vaults-modes-split-mirrors, found by a model tester). They are now kept beside it,
so a later `chmod` at the source arrives with the next release.

**Test.** cmd/mete/testdata/output-private.txtar.
