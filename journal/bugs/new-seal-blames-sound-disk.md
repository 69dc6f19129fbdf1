# A new seal over a kept mtime made mete blame a sound disk

**Showed.** A file changed under its old mtime and size, and was sealed again. On 9 nights of 12 `get` warned that "the disk has other
bytes than were written". The copy was right.

**Found by.** A tester of the fixes.

**Cause.** Last night's pieces were read back while the new ones were being written over them.

**Fix.** The checker hears when a piece is to be replaced, and the warning is only for one that is still wanted, and still wrong.

**Cost.** None. A piece that is dropped in the instant in which it is being added could still draw the warning; 72 nights showed none.

**Test.** `TestAPieceThatIsBeingReplacedDoesNotSpeakAgainstTheDisk`, which fails with either condition taken out.

**Tried.** The first condition alone. One night in 12 still warned, of a piece that had been mended since it was named.
