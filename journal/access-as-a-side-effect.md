# Access was widened as a side effect

Nine bugs let somebody read more than before, or lost what the operator had granted. The rule now is that mete sets access only on what it is making, and never wider than the origin's.

## Repositories in a folder

**Refuse, and do not close.** To close an open repository for private data would cut off every node. So `publish` refuses, and `--allow private` is the way on.
The readers of a repository are those who can both enter its top and read its pointer. Each entry whose mode shuts somebody out is compared with them, with its group and access list.
An entry whose mode lets everybody in was at first not asked for its list, which let [a denied user read it](bugs/open-mode-hides-denying-acl.md). It now costs one `getxattr`, unless no other user can read the repository. The folders above the data and above the repository do not count.

**Access comes before the name.** Folders used to be opened just before the pointer was written, which also mended what a killed publisher had left. That cannot tell mete's folders from the operator's.
A folder is now made private under a temporary name, given its access, and renamed. A kill can leave one empty folder. A file is created with mode 600 unless the pointer is public, since an early `open` would outlast the `chmod`.

**A setgid bit cannot be set by a user outside the group,** and any `chmod` or new access list clears it. So such a folder must have its final access from `mkdir`.
Clearing the umask would touch the whole process, and `unshare` for one thread is refused in containers. The folder is therefore born in a scratch folder whose default access list overrides the umask.
On a disk without access lists the umask still applies, and the command refuses if that would shut readers out.

**Owners are users too.** A second publisher cannot keep the pointer's owner or group, so the access list names them. Only the top folder's owner is named, or a publisher whose entry had been removed would come back.
A repository with no access list is given one only [for an owner who may be outside its group](bugs/group-publisher-shuts-out-owner.md).

## A chmod just before a deletion

A shorter pause between looks does not scale, and fanotify needs root. So the agent has one inotify watch for each folder, and reads an entry's access as soon as it is told.
The kernel does not say what has changed, so a deletion within that instant still wins. To count every such entry as closed was rejected: `chmod -R u+w` before `rm -rf` would close the whole dataset for good.

## Modes under a given seal

A request for each file would be far dearer than a listing, so a node lists a path or `mete vault` before it publishes, and asks only about what the listing lacks. Other servers still get only ranged reads.
If the vault is silent, to wait would break the promise that a node finishes, and to go by the seal would expose files. So the new copy is published with its top closed, and the top is opened last once the vault answers.

## Recursive commands

Lines from earlier looks count towards a rule for a tree, by the same test as changes in one look. A rule that opens anything also needs the folder to be as open, and no entry to differ.

A flag that frees a line from every default ACL was rejected, since it would open new files in a folder that has a stricter one. So `despite` names the one ACL that the operator has overridden.

## Costs

- A pipeline that publishes private data to a folder that others can read needs `--allow private`.
- Under `--seal`, each node lists a path or `mete vault` once for each sync, beside its last pass. If the vault is down, publishing waits five seconds, and other users cannot read a new copy until the vault is back.
- An agent takes one inotify instance, and a watch for each folder of two versions, up to half of the user's limit. After any change of attributes it reads its table of grants at the next look.
- Earlier releases refuse an overrides file that has `despite`.
- None of these costs has been measured at scale.
