package folder

import (
	"errors"
	"testing"

	"golang.org/x/sys/unix"

	"mete/internal/dataset"
	"mete/internal/knownbug"
)

func TestAVersionHasNoInodeThatItsMountMadeUp(t *testing.T) {
	t.Parallel()
	for magic, same := range map[uint32]bool{unix.FUSE_SUPER_MAGIC: true, unix.EXT4_SUPER_MAGIC: false, unix.TMPFS_MAGIC: false} {
		r := &Root{outlastsMounts: true}
		r.devices.Store(unix.Stat_t{}.Dev, timekeepingOf(magic))
		if r.describe("a", "", &unix.Stat_t{Ino: 1}).Same(r.describe("a", "", &unix.Stat_t{Ino: 2})) != same {
			t.Errorf("on a file system of type %x, a new inode leaves the version as it was: %t", magic, !same)
		}
	}
}

func TestAServerOnFUSETellsAReplacedFileByItsInode(t *testing.T) {
	t.Parallel()
	server, path := new(Root), &Root{outlastsMounts: true}
	onFUSE := func(r *Root, inode uint64) dataset.File {
		r.devices.Store(unix.Stat_t{}.Dev, unsureInodes)
		return r.describe("a", "", &unix.Stat_t{Ino: inode})
	}
	if onFUSE(server, 1).Same(onFUSE(server, 2)) {
		t.Error("its ETag, which readers trust, is made of the size and the times alone")
	}
	var broken error
	if !onFUSE(server, 1).Same(onFUSE(path, 1)) {
		broken = errors.New("one file has two versions, so no seal beside it fits both a path and a server")
	}
	knownbug.Expect(t, "fuse-seal-refused-by-vault", broken)
}

func TestAPathOnFUSENamesItsVersionAsTheLastReleaseDid(t *testing.T) {
	t.Parallel()
	path, st := &Root{outlastsMounts: true}, &unix.Stat_t{Ino: 1, Size: 1}
	path.devices.Store(st.Dev, unsureInodes)
	now := path.describe("a", "", st)
	then := now
	then.Version = version(st) // as in dea0d410
	var broken error
	if dataset.Tag([]dataset.File{now}) != dataset.Tag([]dataset.File{then}) {
		broken = errors.New("the two builds see two versions of one tree, and so share no job")
	}
	knownbug.Expect(t, "upgrade-splits-fuse-fleet", broken)
}
