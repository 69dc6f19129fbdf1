# The access of files that versions share

**The problem.** An inode has one mode, but each version that links it has its own record. When a version comes into use, whatever is more closed than its record passes for the operator's wish.
So each change that mete makes through one name must reach the records of the others. It must also know which names are its own, since it copies a file sooner than change a user's link.

**The options for the records.**

- Part the files before the switch. A rollback would then wait for a copy of the dataset, and a kill would still leave the records behind.
- At a switch, excuse a closing that another version has on record. That version may have been pruned by then.
- Write the access into every version's record before the chmod, which we chose. A kill in between leaves a file more open than its record, which makes no rule. A later closing looks at the disk for such files.

**The names.** Those in the versions, their twins and the stages of their jobs are mete's. The list of these trees is made again whenever a name is not found, since a job may take the twin in mid-pass.
We first meant to count a file's other names in older versions too. But the overrides may give those another access, so there the copy is right.
A file with a user's link is still copied before it is closed, since to close it first would change the user's name.

**The cost.** A parting reads the other versions' tables three times, and keeps about 30 bytes for each opened file. With nothing opened it reads them once, as before.
A change of the overrides, or a start, looks at each read-only file of an older version that the version in use does not have.
