package disk

import (
	"encoding/binary"
	"io/fs"
)

// Access says who may do what with a file or folder.
type Access struct {
	Perm            fs.FileMode // as in Info
	Owner, Group    int
	ACL, DefaultACL string // POSIX access lists, as Linux encodes them
}

// Bits of a Perm, each for the owner, the group and others unless it says otherwise.
const (
	AllRead    = 0o444
	AllWrite   = 0o222
	AllExec    = 0o111
	OwnerRead  = 0o400
	OwnerWrite = 0o200
	OwnerExec  = 0o100
	Setgid     = 0o2000
)

// withoutGroup is for a file that can't be given its group. The members of that
// group become others, who therefore get no more than they had.
func (a Access) withoutGroup() Access {
	a.Perm = a.Perm&^(Setgid|0o077) | a.Perm&(a.Perm>>3)&0o007
	if a.ACL != "" { // which may have shut somebody out
		a.Perm &^= 0o007
	}
	a.ACL, a.DefaultACL = "", ""
	return a
}

// Succeeding returns the access of a file or folder that replaces one with access a.
func (a Access) Succeeding(wasFolder, isFolder bool) Access {
	switch {
	case wasFolder && !isFolder:
		a.Perm &= (a.Perm&AllExec)<<2 | (a.Perm&AllExec)<<1 // those who could enter it
		a.DefaultACL = ""
	case isFolder && !wasFolder:
		a.Perm = a.Perm&fs.ModePerm | (a.Perm&AllRead)>>2
	case !isFolder:
		a.Perm &= fs.ModePerm // new bytes never run as somebody else
	}
	return a
}

// Within returns the access that something new, made on the stage with access a,
// would have had if it had been made in a folder with access dir.
func (a Access) Within(dir Access, isFolder bool) Access {
	a.Perm &^= Setgid
	if dir.Perm&Setgid != 0 {
		a.Group = dir.Group
	}
	switch {
	case dir.DefaultACL != "":
		a.Perm = aclPerm(dir.DefaultACL)
	case a.ACL != "": // a list that this folder doesn't hand down overrode the umask
		a.Perm &= dir.Perm
	}
	a.ACL, a.DefaultACL = dir.DefaultACL, ""
	if isFolder {
		a.Perm, a.DefaultACL = a.Perm|dir.Perm&Setgid, dir.DefaultACL
	} else {
		a.Perm &^= AllExec
	}
	return a
}

// An access list is a header and then entries, each of which begins with a tag and what it permits.
const (
	aclHeader, aclEntry                    = 4, 8
	tagOwner, tagGroup, tagMask, tagOthers = 0x01, 0x04, 0x10, 0x20
)

// BeyondMode returns what an access list says that a Perm does not. A chmod leaves that alone.
func BeyondMode(acl string) string {
	if len(acl) == aclHeader+3*aclEntry { // the owner, the group and others
		return ""
	}
	rest := []byte(acl)
	for at := aclHeader; at+aclEntry <= len(rest); at += aclEntry {
		if tag := binary.LittleEndian.Uint16(rest[at:]); tag == tagOwner || tag == tagMask || tag == tagOthers {
			rest[at+2] = 0
		}
	}
	return string(rest)
}

// aclPerm returns the permission bits that an access list stands for.
func aclPerm(acl string) (perm fs.FileMode) {
	shifts := map[uint16]int{tagOwner: 6, tagGroup: 3, tagMask: 3, tagOthers: 0} // a mask comes later, and takes the group's place
	for at := aclHeader; at+aclEntry <= len(acl); at += aclEntry {
		if shift, ok := shifts[binary.LittleEndian.Uint16([]byte(acl[at:at+2]))]; ok {
			perm = perm&^(7<<shift) | fs.FileMode(acl[at+2]&7)<<shift
		}
	}
	return perm
}
