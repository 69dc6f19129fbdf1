# An outage of the store behind a redirect used up `--max-reads`

**Showed.** The URL was redirected to a store whose port was closed for 30 s. Each retry was counted as a read, so all three peers reached their ceiling, and waited for good once the store was back. 0790001 did so too.

**Found by.** A tester of the connectors.

**Cause.** An attempt that never got a connection is refunded. But the connection to the server that redirects counted as one.

**Fix.** A request that has been answered, and is followed by another, no longer counts. One that got no answer still does, since it may have been billed.

**Cost.** None. What an earlier run counted stays counted.

**Test.** `TestARedirectToAStoreThatIsDownIsRefunded` fails without the fix.
