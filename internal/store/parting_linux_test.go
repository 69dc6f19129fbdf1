package store_test

import (
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"testing"

	"mete/internal/dataset"
	"mete/internal/disk"
	"mete/internal/state"
	"mete/internal/store"
)

func TestAGrantHoldsOnADiskWithNoRoomToSpareForCopies(t *testing.T) {
	t.Parallel()
	if !mayMount(t) {
		return
	}
	for _, size := range []string{"3m", "5m"} { // a copy of the file does not fit, or leaves little
		top := t.TempDir()
		must(t, syscall.Mount("none", top, "tmpfs", 0, "size="+size))
		t.Cleanup(func() { must(t, syscall.Unmount(top, syscall.MNT_DETACH)) })
		var copies []string
		for n := range 3 {
			at := site{t, disk.OS, filepath.Join(top, fmt.Sprint(n))}
			j := withPiecesOf(t, 1<<19, newJob(fmt.Sprint(n), dataset.File{Name: "same", Size: 2 << 20}))
			if n == 0 {
				at.finish(j)
				must(t, os.Chmod(at.out+"/same", 0o600))
			} else {
				at.followOn(j, copies[n-1]+"/same", copies[n-1])
			}
			out, err := state.Locate(at.out)
			must(t, err)
			copies = append(copies, out)
		}
		inUse, file := copies[2], copies[2]+"/same"
		o := &store.Overrides{Out: inUse, Copies: func() []string { return slices.Clone(copies) }, InUse: func(out string) bool { return out == inUse }}
		look := func(out string) disk.Info {
			info, err := disk.OS.Stat(out + "/same")
			must(t, err)
			return info
		}
		change := func(mode fs.FileMode) error {
			must(t, os.Chmod(file, mode))
			return o.Watch(inUse, true)
		}
		must(t, change(0o444))
		equal(t, "the mode after a grant", look(inUse).Perm, 0o444)
		equal(t, "the names of the file", look(inUse).Links, 3)

		equal(t, "a write permission is reported", change(0o644) != nil, true)
		equal(t, "the mode after that", look(inUse).Perm, 0o444)
		must(t, o.Watch(inUse, true))

		must(t, os.Remove(file))
		must(t, os.WriteFile(file, nil, 0o400)) // so only the older copies share an inode
		must(t, os.WriteFile(state.Overrides.In(state.Dir(inUse)), []byte("same mode=600\n"), 0o600))
		must(t, o.Watch(inUse, true))
		equal(t, "an older copy's mode after a closing", look(copies[0]).Perm, 0o400)
	}
}

func TestAClosingReachesTheOtherVersionsOnAFullDisk(t *testing.T) {
	t.Parallel()
	if !mayMount(t) {
		return
	}
	v := newLinkedVersions(t, "", 1)
	old := v.release(map[string]byte{"f": 1})
	v.useLatest()
	v.release(map[string]byte{"f": 2})
	v.useLatest()
	full := state.Dir(v.Out) // which has the overrides
	must(t, syscall.Mount("none", full, "tmpfs", 0, "size=4k,mode=700"))
	t.Cleanup(func() { must(t, syscall.Unmount(full, syscall.MNT_DETACH)) })
	v.rule("# This takes all the room.")
	must(t, os.Chmod(v.inUse+"/f", 0o600))
	equal(t, "the want of room is reported", disk.Full(v.Watch(v.inUse, true)), true)
	v.hasModes(old, map[string]fs.FileMode{"f": 0o600})
}
