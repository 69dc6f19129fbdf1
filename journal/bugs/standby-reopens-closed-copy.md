# A standby that took over undid the operator's `chmod`

**Found by** a model tester, on the operator's tools.

**How it showed.** A copy of mode 700 became 755 when `current` moved to its standby.

**Cause.** The standby had taken its access before the `chmod`.

**Fix.** `catchUp` narrows each of its entries to the access of the version in use before the switch.

**Test.** `TestAStandbyLeavesNoClosedFolderOpen`.
