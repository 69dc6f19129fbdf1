package folder

import (
	"slices"
	"testing"

	"golang.org/x/sys/unix"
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
