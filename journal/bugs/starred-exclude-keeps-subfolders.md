# The manual did not say that `--exclude 'private/*'` keeps that folder's subfolders

**Showed.** `private/2026/names.txt` was copied, though the manual said that an exclude leaves out any folder that it matches.

**Found by.** A model tester, on the clients and connectors, at e4c7020e.

**Cause.** The manual also says that the patterns are rclone's, in which a final `/*` stands for one level. The code and its test follow that, and the manual did not name the exception.

**Fix.** Only the manual changed: it names the exception. To change the code would drop files from copies that were made under such a glob. The tester's check asks for the other reading, and so still shows.

**Test.** The row `/raw/*` in selection_test.go holds the behaviour.
