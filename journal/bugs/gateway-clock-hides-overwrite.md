# A gateway whose clock was ahead let an overwrite blend

**Found by** a model tester, once, behind versitygw. We reproduced it on a mock store.

**How it showed.** An object in a tree was overwritten during its last read, and `get` said done with parts of both versions.

**Cause.** The `HEAD` that confirms a read let a difference of one second pass for rounding. That was meant to be safe because a look
outlasts the second after a write. But the look waited only if the object's time was close to the gateway's `Date`, and a gateway's
clock need not be its disk's.

**Fix.** Neither step compares clocks now. A look waits two seconds whenever it finds a new set of objects that only their times
guard (`source/outlast.go`). That covers single objects, and gateways that are read over plain HTTP, too. And a `HEAD` that is a second off
counts as rounding only if the object is still listed with its old time.

**Cost.** Two seconds for each `get` from such a store, and for each release of an agent. A store whose `HEAD` really rounds differently gets a listing of one key for each read.

**Elsewhere.** On a plain web server and on a path, the wait still goes by a clock. Their reads are held to the exact version, so only a second write that keeps the
version can pass, which is [kept-etag-hides-change](kept-etag-hides-change.md).

**Tests,** in internal/fleettest. `TestAnObjectIsNotReadInTheSecondOfItsWritingWhateverTheClocks` and
`TestAnOverwriteThatIsDatedASecondLaterDoesNotPassForRounding` both fail without the fix.
