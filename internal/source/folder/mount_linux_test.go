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
`
	for path, want := range map[string][]uint32{"/data": {1, 3}, "/data/ref/more disk/a": {3}, "/database/a": {4}, "/shared/ref": nil, "/hidden/a": nil} {
		var got []uint32
		for _, device := range localDevices(table, path) {
			got = append(got, unix.Minor(device))
		}
		if slices.Sort(got); !slices.Equal(got, want) {
			t.Errorf("%s lies on the local disks %v, not %v", path, want, got)
		}
	}
}
