package disk

import (
	"io/fs"

	"golang.org/x/sys/unix"
)

// Linux clears a folder's setgid bit when a user who is not in the folder's group sets its mode or its access list.
// Such a user can have a folder with that bit only by inheriting the bit, and by setting neither afterwards.

// MkdirAs makes a folder that has the mode and the access list of a from the start, as nearly as the disk allows.
// The folder above must be a scratch folder: it is given a default access list, which overrides the umask.
func MkdirAs(fsys FS, name string, a Access) error {
	o, real := fsys.(osFS)
	if !real {
		return fsys.Mkdir(name)
	}
	scratch, _ := split(name)
	above, err := o.open(scratch, unix.O_DIRECTORY)
	if err != nil {
		return err
	}
	defer above.Close()
	rights, _ := a.rights()
	return above.call("mkdir in", func(fd int) error {
		_ = setACL(fd, defaultACL, a.encode(rights)) // on a disk without access lists, the umask applies
		return unix.Mkdirat(fd, name[len(scratch)+1:], uint32(a.Perm&fs.ModePerm))
	})
}

// hasSetgidAccess reports whether a folder has the setgid bit, and the mode and the access list of a already.
func hasSetgidAccess(name string, st *unix.Stat_t, a Access) bool {
	if a.Perm&Setgid == 0 || fs.FileMode(st.Mode&0o7777) != a.Perm {
		return false
	}
	acl, err := getACL(name, accessACL)
	return err == nil && BeyondMode(acl) == BeyondMode(a.ACL)
}
