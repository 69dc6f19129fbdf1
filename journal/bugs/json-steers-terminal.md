# A peer could put a terminal's control characters into the JSON output

**Showed.** A member on another job describes that job in its `Hello`, and `--json` and `--log-format json` repeated its words with DEL and the C1 controls as they came.
Some terminals obey those. A file's name in the vault could do the same.

**Found by.** An outside test of 0790001, from reading.

**Cause.** JSON asks for escapes only below the space. The text log quotes everything else too.

**Fix.** All JSON that a command prints goes through one writer, which has an escape for each character that cannot be printed. It decodes to the same text.

**Kin.** The last line of a failed command gave a file's name as it came, as a tester of the fixes found. It now has escapes too
(`TestAVaultCannotSteerATerminalThroughTheLastError`, which fails without them).

**Cost.** None.

**Test.** `TestAPeerCannotSteerATerminalThroughJSON` failed for the events and for the log before the fix.
