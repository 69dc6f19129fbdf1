package disk

import "io/fs"

// This file compares and translates who may read things of different kinds.

// A Use is a set of permissions, in the place of those for others.
type Use fs.FileMode

// The ways to get at what a file or a folder holds.
const (
	Read   Use = 0o4
	Enter  Use = 0o1
	Browse     = Read | Enter
)

func (u Use) in(may fs.FileMode) bool { return fs.FileMode(u)&^may == 0 }

// OpenToAll reports whether every user may do something.
func (a Access) OpenToAll(u Use) bool {
	rights, _ := a.rights()
	for _, may := range rights {
		if !u.in(may) {
			return false
		}
	}
	return u.in(a.Perm)
}

// Exceeds reports whether a may allow one use to somebody, apart from its owner, to whom b does not allow another.
// It assumes nothing about who belongs to which group.
func (a Access) Exceeds(ofA Use, b Access, ofB Use) bool {
	if b.OpenToAll(ofB) {
		return false
	}
	inA, _ := a.rights()
	inB, _ := b.rights()
	open := ofA.in(a.Perm)
	for who, may := range inA {
		isOwner := who.tag == tagNamedUser && int(who.id) == b.Owner
		if ofA.in(may) && !ofB.in(inB[who]) && !isOwner {
			return true
		}
		open = open || ofA.in(may) && who.tag == tagNamedGroup
	}
	for who, may := range inB { // a has to shut out by name whomever b does
		if _, listed := inA[who]; !listed && !ofB.in(may) && (who.tag == tagNamedUser && open || ofA.in(a.Perm)) {
			return true
		}
	}
	return ofA.in(a.Perm) && !ofB.in(b.Perm)
}

// ForFolder returns the access of a folder that can be used by just those who can use a file with access a.
func (a Access) ForFolder() Access {
	folder := a
	folder.Perm = a.Perm | a.Perm&AllRead>>2 | 0o700
	if rights, _ := a.rights(); a.ACL != "" {
		for who, may := range rights {
			rights[who] = may | may&AllRead>>2
		}
		folder.ACL = folder.encode(rights)
	}
	return folder
}

// Passage returns the access of a file that is open in every way to those who can enter a folder with access a, and to nobody else.
func (a Access) Passage() Access {
	file := Access{Perm: a.Perm&AllExec*7 | 0o700, Owner: a.Owner, Group: a.Group}
	if rights, _ := a.rights(); a.ACL != "" {
		for who, may := range rights {
			rights[who] = may & fs.FileMode(Enter) * 7
		}
		file.ACL = BeyondMode(file.encode(rights))
	}
	return file
}

// NamingOwner returns an access whose list names the owner, who so keeps their rights if another user comes to own the file.
func (a Access) NamingOwner() Access {
	rights, _ := a.rights()
	return a.granting(rights, a.owningUser(), a.Perm>>6&7)
}

// InGroup returns the access that is nearest to a for a file of another group, whose members get what others have.
// The former group keeps its rights only if there is an access list, which then names it.
func (a Access) InGroup(group int) Access {
	rights, _ := a.rights()
	others := a.Perm & 0o007
	if a.Group = group; a.ACL == "" {
		a.Perm = a.Perm&^0o070 | others<<3
		return a
	} else if _, named := rights[a.owningGroup()]; named {
		others = 0
	}
	return a.granting(rights, a.owningGroup(), others)
}

// WithWritersOf returns the access of a folder that is also open to each user and group who can write in another folder.
func (a Access) WithWritersOf(other Access) Access {
	const write = 0o3
	rights, _ := a.rights()
	writers, _ := other.rights()
	writers[other.owningUser()] = other.Perm >> 6
	for who, may := range writers {
		if may&write == write && who != a.owningUser() {
			a = a.granting(rights, who, 7)
		}
	}
	return a
}

func (a Access) owningUser() grantee { return grantee{tagNamedUser, uint32(a.Owner)} }

// granting adds to a's rights, and returns the access that has them.
func (a Access) granting(rights map[grantee]fs.FileMode, who grantee, may fs.FileMode) Access {
	rights[who] |= may
	if a.Perm, a.ACL = a.Perm|may<<3, ""; len(rights) > 1 {
		a.ACL = a.encode(rights)
	}
	return a
}
