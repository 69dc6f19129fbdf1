package folder

import (
	"errors"
	"os"
	"slices"
	"testing"

	"golang.org/x/sys/unix"

	"mete/internal/dataset"
)

func TestAMountCoversTheLocalDisksOfATreeAndNoOthers(t *testing.T) {
	const table = `1 0 8:1 / / rw - ext4 /dev/sda1 rw
2 1 0:2 / /shared rw shared:1 - nfs4 server:/ rw
3 1 8:3 / /data/ref/more\040disk rw - xfs /dev/sda3 rw
4 1 8:4 / /database rw - ext4 /dev/sda4 rw
5 1 8:5 / /hidden rw - ext4 /dev/sda5 rw
6 5 0:6 / /hidden rw - lustre servers:/ rw
7 2 8:7 / /shared/mixed/local rw - ext4 /dev/sda7 rw
`
	const none, bootOnly = -1, 0
	for path, want := range map[string]int{"/data": 1, "/data/ref/more disk/a": 3, "/database/a": 4, "/shared/ref": none, "/hidden/a": none, "/shared/mixed": bootOnly} {
		if device, _, local := localDevices(table, path); local != (want != none) || local && int(unix.Minor(device)) != want {
			t.Errorf("%s lies on a local disk: %t, which is number %d and not %d", path, local, unix.Minor(device), want)
		}
	}
	if _, below, _ := localDevices(table, "/data"); !slices.Equal(below, []uint64{unix.Mkdev(8, 3)}) {
		t.Errorf("the disks below /data are %x", below)
	}
}

func TestAFileGoesByTheMountOfItsOwnDisk(t *testing.T) {
	dir := t.TempDir()
	var other unix.Stat_t
	err := errors.Join(unix.Stat("/proc/self/status", &other), os.WriteFile(dir+"/a", nil, 0o644), os.WriteFile(dir+"/z", nil, 0o644),
		os.Symlink("/proc/self/status", dir+"/file"), os.Symlink("/proc/self", dir+"/folder"))
	if err != nil {
		t.Fatal(err)
	}
	const top, inner, none = 3, 5, 1
	files := []dataset.File{{Name: "a"}, {Name: "file"}, {Name: "folder/stat"}, {Name: "folder/status"}, {Name: "gone"}, {Name: "z"}}
	m, err := (&Root{folder: dir}).place(t.Context(), dataset.Mount{ID: top, Disks: map[uint64]uint64{other.Dev: inner}}, dataset.ListOf(files))
	for i, want := range []uint64{top, inner, inner, inner, none, top} {
		if got := m.Of(files[i].Name); got != want || err != nil {
			t.Errorf("%s is in mount %d and not %d (%v)", files[i].Name, got, want, err)
		}
	}
}
