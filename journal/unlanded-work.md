# The work that did not land

Commit 2f3d8c8, whose tree is b54cbc4.
