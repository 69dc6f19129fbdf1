# One path for settings

**The problem.** Seven bugs dropped or changed a setting in silence. Settings reached flags in four ways: from the
environment, from the file's sections, from a dataset's table, and from a staged task. Each had its own checks. The file
was read again for the tables, and once more by the worker of `--detach`. Which setting won depended on the order in
which flags had been set.

**Options.**
- Mend each path: mark empty lists, check the tables too, and refuse a pipe under `--detach`. That leaves four paths, and
  an agent whose file is a pipe would still have found no tables in it. Not built.
- Read everything once into layers, merge those by name, and set the flags in one function. This was built.

**What it replaced.** `applyEnvironment`, `applyFile`, `applySection`, `setFromFile`, `inherit`, `checkEmpty`, the
annotation that marked typed flags, and the second parsing of arguments on a staged host.

**What else it closed.** A `seed` in the file no longer beats a typed `--seed-file`, and `plan` prices a table's URL with
that table.

**A choice.** `get` passes over a table's keys for which it has no flag, such as `hours`, as it does with general settings
and as `status` does with tables. To refuse them would leave the user only one way on, leaving out the file, and that would
drop the table's checksums.
