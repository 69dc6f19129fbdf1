# A piece that was mended from a kept version was never called saved

**Showed.** An agent found rot at its start, and mended it from its older version. It said `done` with 293 of 301 chunks called saved.

**Found by.** A model tester, on the core under faults. It came in with [that mend](kept-versions-mend-nothing.md).

**Cause.** A recovered piece is not called saved until it has passed its check or has been dropped. The mend wrote it with no drop.

**Fix.** The depot drops such a piece before any write to it, whoever makes that. It costs one record.

**Test.** `TestARecoveredPieceThatIsMendedInPlaceIsCalledSaved`.
