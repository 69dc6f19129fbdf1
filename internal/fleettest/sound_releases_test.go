package fleettest

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"os"
	"path/filepath"
	"testing"
)

func TestASingleFileMayHaveANamesakeInItsList(t *testing.T) {
	Run(t, 1, func(f *Fleet) {
		s := newSite(f, asNginx)
		for _, name := range []string{"a", "pkg/a", "pkg/pkg/a"} {
			s.put(name, Chunks(1, name))
		}
		const folder = "http://" + VaultHost + "/vault/pkg/"
		f.Peers[0].Start("get", folder+"a", "--checksums", s.listSums("a", "pkg/a")).AwaitExit(0)
		s.put("pkg/SUMS", fmt.Appendf(nil, "%x  a\n%x  pkg/a\n", sha256.Sum256(Chunks(1, "pkg/a")), sha256.Sum256(Chunks(1, "pkg/pkg/a"))))
		f.Peers[0].Start("get", folder+"a", "--checksums", folder+"SUMS").AwaitExit(0)
	})
}

func TestAWholeListKeepsItsNamesThoughASubfolderIsNamedLikeTheTop(t *testing.T) {
	Run(t, 1, func(f *Fleet) {
		s := newSite(f, asNginx)
		s.put("a", Chunks(1, "top"))
		s.put("vault/a", Chunks(1, "below"))
		s.start(f.Peers[0], "get", "--files-from-checksums", "--checksums", s.listSums("a", "vault/a"), "--exclude", "/vault/").AwaitExit(0)
	})
}

func TestAPathMayServeASealThatCopiesItsOutwardLinks(t *testing.T) {
	Run(t, 1, func(f *Fleet) {
		s, p, seal := newSite(f, asPath), f.Peers[0], filepath.Join(f.Dir, "seal")
		s.put("a", Chunks(1, "a"))
		f.Must(os.Symlink(f.WriteFile("elsewhere", Chunks(1, "b")), s.path("b")))
		f.Must(os.Symlink(filepath.Dir(f.WriteFile("disk/c", Chunks(2, "c"))), s.path("sub")))
		f.Mete("seal", "--from", s.path(""), "--copy-unsafe-links", "--out", seal, "--chunk-size", fmt.Sprint(ChunkSize))
		s.start(p, "get", "--seal", seal)
		p.AwaitFailure("leaves the tree.*--allow outward-links")
		f.WriteFile("elsewhere", Chunks(1, "not sealed"))
		s.start(p, "get", "--seal", seal, "--allow", "outward-links")
		p.AwaitFailure("does not match the seal")
		f.WriteFile("elsewhere", Chunks(1, "b"))
		s.start(p, "get", "--seal", seal, "--allow", "outward-links").AwaitExit(0)
		for name, want := range map[string][]byte{"b": Chunks(1, "b"), "sub/c": Chunks(2, "c")} {
			if got, err := os.ReadFile(filepath.Join(p.Out, name)); !bytes.Equal(got, want) {
				f.Errorf("%s is wrong (%v)", name, err)
			}
		}
	})
}

func TestAFolderOfExcludedFilesMayHaveAnyName(t *testing.T) {
	t.Parallel()
	for _, d := range []dialect{asPath, asHTML} {
		t.Run(string(d), func(t *testing.T) {
			Run(t, 1, func(f *Fleet) {
				s, p := newSite(f, d), f.Peers[0]
				if s.put("a", Chunks(1, "a")); os.Mkdir(s.path("caf\xe9"), 0o755) != nil {
					f.Skip("this disk takes only UTF-8")
				}
				get := func() *Process { return s.start(p, "get", "--trust-mtime", "--exclude", "*.tmp") }
				get() // an empty folder would be copied
				p.AwaitFailure("is not UTF-8")
				s.put("caf\xe9/b.tmp", Chunks(1, "b"))
				get().AwaitExit(0)
				s.put("caf\xe9/c", Chunks(1, "c"))
				get().AwaitExit(1)
				p.Await("is not UTF-8")
			})
		})
	}
}
