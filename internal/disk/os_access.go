package disk

import (
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"sync"

	"golang.org/x/sys/unix"
)

// The extended attributes that hold POSIX access lists.
const (
	accessACL  = "system.posix_acl_access"
	defaultACL = "system.posix_acl_default"
)

func (osFS) Private(name string) error {
	err := at("mkdir", name, func(dir int, base string) error { return unix.Mkdirat(dir, base, 0o700) })
	if !errors.Is(err, fs.ErrExist) {
		return err
	}
	return at("use", name, func(dir int, base string) error {
		var st unix.Stat_t
		if err := unix.Fstatat(dir, base, &st, unix.AT_SYMLINK_NOFOLLOW); err != nil {
			return err
		}
		if st.Mode&unix.S_IFMT != unix.S_IFDIR || !owns(&st, name) {
			return ErrForeign
		}
		return nil
	})
}

// checkOwner fails with ErrForeign unless an open folder is this user's.
func checkOwner(dir int, name string) error {
	var st unix.Stat_t
	if err := unix.Fstat(dir, &st); err != nil {
		return err
	}
	if !owns(&st, name) {
		return fmt.Errorf("%s is %w", name, ErrForeign)
	}
	return nil
}

// aliases has, as keys, each disk and user under which that disk was found to file this user's work.
var aliases sync.Map

func owns(st *unix.Stat_t, name string) (own bool) {
	if int(st.Uid) == os.Geteuid() {
		return true
	}
	alias := [2]uint64{uint64(st.Dev), uint64(st.Uid)}
	if _, own = aliases.Load(alias); own {
		return true
	}
	_ = at("probe", name, func(dir int, _ string) error {
		own = makesFilesAs(dir, st)
		return nil
	})
	if own {
		aliases.Store(alias, nil)
	}
	return own
}

// makesFilesAs reports whether a disk, such as NFS for root, files this user's work under the owner of another file.
func makesFilesAs(dir int, other *unix.Stat_t) bool {
	name := ".mete-" + rand.Text()
	fd, err := unix.Openat(dir, name, unix.O_CREAT|unix.O_EXCL|unix.O_CLOEXEC, 0o600)
	if err != nil {
		return false
	}
	defer unix.Unlinkat(dir, name, 0)
	defer unix.Close(fd)
	var st unix.Stat_t
	return unix.Fstat(fd, &st) == nil && st.Uid == other.Uid && st.Dev == other.Dev
}

func (o osFS) Access(name string) (Access, error) {
	info, err := o.Stat(name)
	if err != nil {
		return Access{}, err
	}
	return AccessOf(o, name, info)
}

// AccessOf is FS.Access for a caller who has just called Stat.
func AccessOf(fsys FS, name string, info Info) (a Access, err error) {
	if _, real := fsys.(osFS); !real {
		return fsys.Access(name)
	}
	a = Access{Perm: info.Perm, Owner: info.Owner, Group: info.Group}
	if a.ACL, err = getACL(name, accessACL); err == nil && info.Type.IsDir() {
		a.DefaultACL, err = getACL(name, defaultACL)
	}
	if err != nil {
		err = &os.PathError{Op: "stat", Path: name, Err: err}
	}
	return a, err
}

func (o osFS) SetAccess(name string, a Access) error {
	f, err := o.open(name, os.O_RDONLY)
	if err != nil {
		return err
	}
	defer f.Close()
	return f.call("set the permissions of", func(fd int) error {
		var st unix.Stat_t
		if err := unix.Fstat(fd, &st); err != nil {
			return err
		} else if st.Mode&unix.S_IFMT != unix.S_IFDIR {
			a.Perm &= fs.ModePerm
		}
		if unix.Fchown(fd, a.Owner, a.Group) != nil && unix.Fchown(fd, -1, a.Group) != nil {
			a = a.withoutGroup()
		}
		if hasSetgidAccess(name, &st, a) { // to set it again might clear the bit
			return setACL(fd, defaultACL, a.DefaultACL)
		}
		return errors.Join(setACL(fd, accessACL, a.ACL), setACL(fd, defaultACL, a.DefaultACL),
			unix.Fchmod(fd, uint32(a.Perm)))
	})
}

func (o osFS) Unprotect(name string) (restore func()) {
	var st unix.Stat_t
	if unix.Lstat(name, &st) == nil && st.Mode&OwnerWrite != 0 { // the common case, in one call
		return func() {}
	}
	f, err := o.open(name, unix.O_DIRECTORY)
	if err != nil {
		return func() {}
	}
	info, err := f.Stat()
	if err != nil || info.Mode()&OwnerWrite != 0 || f.Chmod(info.Mode()|OwnerWrite) != nil {
		f.Close()
		return func() {}
	}
	return func() {
		_ = f.Chmod(info.Mode()) // it has just worked
		f.Close()
	}
}

// OwnsFolder reports whether name is a folder of this user's, and no link.
func OwnsFolder(name string) bool {
	var st unix.Stat_t
	return unix.Lstat(name, &st) == nil && st.Mode&unix.S_IFMT == unix.S_IFDIR && owns(&st, name)
}
