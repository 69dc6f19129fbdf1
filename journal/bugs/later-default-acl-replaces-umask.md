# A default ACL that was added above a copy changed the modes of its new entries

**Showed.** After `setfacl -d -m g:lab:rx,o::--- out/versions`, each new file of the next version had mode 640 and no ACL, so neither others nor `lab` could read it. Its folder had no default ACL, and older files stayed at 644.
With a default ACL that was wider than the umask, new entries were opened further instead, as far as 777.

**Found by.** A model, from reading the code. It was then played on real processes.

**Cause.** A new version's state folder inherits that ACL, which takes the umask's place for whatever is made on the stage. mete removed the ACL from an entry whose own folder hands none down, but kept the mode.

**Fix.** Such an entry gets its mode from the umask, as it would if it were made in its folder. A file that has had its access under another name is still not opened.

**Cost.** One more look at the state folder for each sync.

**Test.** `TestADefaultListThatIsAddedAboveACopyDoesNotReachItsNewEntries`.
