# The recipe for a lost pointer shut out the repository's group

**Showed.** A web server read a private repository through its group. Root restored the pointer as the manual said, and the server could then read neither the pointer nor any later release. Every command exited with 0.

**Found by.** A model tester, who ran the recipe as printed.

**Cause.** The recipe copied the mode and the access list of the list of releases, but not its owner and group. New files take the pointer's group.

**Fix.** The recipe copies those too, at no cost. A user who is not in the group cannot give it, and `cp` does not say so. So the manual says who must run the recipe.

**Test.** `TestAPointerThatRootRestoresHasTheRepositorysOwnerAndGroup`.
