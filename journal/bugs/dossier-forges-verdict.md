# A liar's dossier could write its own verdict on the terminal

**Showed.** A file's version in a made-up job held terminal escapes. `mete evidence check` printed them, and the screen showed "proved"
against an honest peer. The exit status was right.

**Found by.** An outside test of 0790001.

**Cause.** Errors and paths from the folder of evidence were printed as they were.

**Fix.** All such text, the errors of walking the folder included, is cut down to one line of ASCII with single spaces. Padding could
otherwise wrap to look like a new line.

**Cost.** Other letters in a path print as `?`.

**Test.** `TestADossierCannotWriteItsOwnVerdict`, which fails on 0790001.
