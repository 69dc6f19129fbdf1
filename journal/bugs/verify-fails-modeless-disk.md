# `verify` failed every copy on a disk that keeps no modes

**Found by** a model tester, on the disk.

**How it showed.** On NTFS it reported wrong modes, and advised a `get` that changed nothing.

**Cause.** A `chmod` that succeeded was believed.

**Fix.** Each job tries two modes on its lock file. If they do not stick, it warns and notes that, and
`verify` then checks everything but the modes.

**Test.** `TestGetAndVerifyAgreeOnADiskThatKeepsNoModes`.
