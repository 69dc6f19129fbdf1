# `plan` and `stage` asked for a flag that they lacked

**Found by** a model tester, on the operator's tools.

**How it showed.** With two tables for one URL, both said to choose one with `--dataset`.

**Cause.** They had begun to read tables, but had no such flag.

**Fix.** Both take it, to choose the table.

**Test.** cmd/mete/testdata/settings-tables.txtar.
