# The recipes for a backup and a lost pointer shut out a repository's owner

**Showed.** An owner who is not in the repository's group could not read root's backup, or the repository after a member had restored its pointer.

**Found by.** A model tester, who ran the recipes as printed.

**Cause.** Such an owner gets in by an access list. `rsync -a` drops those, and the new pointer, which is the model for later objects, had none.

**Fix.** The backup uses `rsync -aA`, and the new pointer takes the access of the list that it names.

**Test.** The tester's check holds. The tests that run the recipes have only one user, so they do not show this case.
