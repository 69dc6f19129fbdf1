# An agent waited for another host's disk

**Showed.** With one home folder for all hosts, a host with no disk of its own never synced. Once it did, it removed the other's guard against refilling.

**Found by.** A model tester, on plain use.

**Cause.** The note of a folder's mount point was named by the path alone.

**Fix.** In a home folder, or on a network disk, the note's name has the host's too. A local state folder elsewhere keeps the plain name, since a pod's host name changes. An old note is taken over only from a local disk.

**Cost.** A host that is renamed, or upgraded with a home on NFS, has no guard until it has started once with its disk.

**Test.** `agent-shared-home.txtar`.
