package folder_test

import (
	"os"
	"strings"
	"testing"

	"mete/internal/source"
	. "mete/internal/source/sourcetest"
	"mete/internal/vault"
)

func TestAVaultVouchesForNoVersionThatHasNoChangeTime(t *testing.T) {
	t.Parallel()
	dir := inMemory(t) // whose times count for as little as an image's
	Must(t, os.WriteFile(dir+"/a", []byte("monday"), 0o644))
	for _, path := range []string{dir, dir + "/a"} {
		data, err := vault.OnDisk(path)
		Must(t, err)
		v, err := vault.New(vault.Config{Data: data})
		Must(t, err)
		if f := MustList(t, MustNew(t, strings.TrimSuffix(Serve(t, v), "/")+v.Path()))[0]; !source.VersionIsMtime(f) {
			t.Errorf("a reader would trust %+v", f)
		}
		for _, c := range []vault.Config{{Data: data, Digest: true}, {Data: data, SealPieceChunks: 1}} {
			if _, err := vault.New(c); err == nil || !strings.Contains(err.Error(), "mete seal") {
				t.Errorf("a vault that would keep hashes under such a version started with %v", err)
			}
		}
	}
}
