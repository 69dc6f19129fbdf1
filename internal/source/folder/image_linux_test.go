package folder

import (
	"errors"
	"testing"

	"golang.org/x/sys/unix"

	"mete/internal/dataset"
	"mete/internal/knownbug"
	"mete/internal/source/rest"
)

func TestAVersionWithNoChangeTimeShowsThatInItsETag(t *testing.T) {
	t.Parallel()
	server := new(Root)
	server.devices.Store(unix.Stat_t{}.Dev, timekeepingOf(unix.SQUASHFS_MAGIC))
	var broken error
	if f := server.describe("a", "", &unix.Stat_t{Size: 1}); !rest.VersionIsMtime(dataset.File{Size: f.Size, Version: f.Version}) {
		broken = errors.New("a reader, who is told only the size and the ETag, would trust them")
	}
	knownbug.Expect(t, "vault-on-squashfs-keeps-old", broken)
}
