# Promises that changed with the design

[The list of promises](../docs/design/promises.md) is the standard that mete is checked against, so a change to it is recorded here. Six promises have changed since release 0790001.

| Promise | The change |
|---|---|
| P17 | A stale seal stops a tree. |
| P21 | The digest comes from the accepted bytes, with which [the disk is compared](../docs/design/storage.md#the-last-pass). |
| P30 | A peer waits for its [partners](partners.md) instead of the whole fleet. |
| P35 | A copy follows a source that [widens a mode](../docs/permissions.md), unless the operator changed that mode. |
| P39 | A roster may admit nodes that it does not list. |
| P61 | Links that lead out of the tree are copied, but never written through. |

The list used to give these in a paragraph above its tables, and four of the rows did not mention them. Read alone, P35 promised more than mete does. Each row now states the whole promise.
