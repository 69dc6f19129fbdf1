package fleettest

import (
	"crypto/sha256"
	"fmt"
	"testing"
)

// A shell makes such names of "$folder/"*, where the folder's name ends in a slash.
func TestAChecksumCountsHoweverItsPathIsSpelt(t *testing.T) {
	for _, name := range []string{"dir//b", "dir/./b", ".//dir/.//b"} {
		t.Run(name, func(t *testing.T) {
			Run(t, 1, func(f *Fleet) {
				p, a, b := f.Peers[0], Chunks(1, "a"), Chunks(1, "b")
				f.Vault.Put("dir/a", a)
				f.Vault.Put("dir/b", b)
				get := func(summed []byte) {
					p.Get("--include", "/dir/*", "--checksums", f.WriteFile("SUMS", fmt.Appendf(nil, "%x  dir/a\n%x  %s\n", sha256.Sum256(a), sha256.Sum256(summed), name)))
				}
				get(a)
				p.AwaitFailure("dir/b")
				get(b)
				p.AwaitDone()
			})
		})
	}
}

func TestACutListDropsNoHiddenFileWhereOnlyFoldersAreListed(t *testing.T) {
	Run(t, 1, func(f *Fleet) {
		s, p, data := newSite(f, asNginx), f.Peers[0], Chunks(1, "a")
		s.put("dir/.a", data)
		s.put("dir/.b", data)
		get := func(lines string) *Process {
			return s.start(p, "get", "--checksums", f.WriteFile("SUMS", fmt.Appendf(nil, lines, sha256.Sum256(data))))
		}
		get("%x  dir/.a\n%[1]x  dir/.b\n").AwaitExit(0)
		get("%x  dir/.a\n")
		refuses(p, "may be cut short", f.Vault.Sum())
	})
}
