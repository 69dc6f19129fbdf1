package fleettest

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"testing"
)

func TestAVaultsOwnSealEmptiesNoFolderWhoseDiskIsAway(t *testing.T) {
	Run(t, 1, func(f *Fleet) {
		p := f.Peers[0]
		f.Vault.Config.SealPieceChunks = 1
		mountDisk(f)
		p.Get().AwaitExit(0)
		whole := f.Vault.Sum()
		unmountDisk(f)
		p.Get()
		refuses(p, "no longer mounted", whole)
		p.Get("--allow", "unmounted")
		p.AwaitDone()
	})
}

func TestACutListBesideASealOfTheListingDropsNoHiddenFile(t *testing.T) {
	Run(t, 1, func(f *Fleet) {
		s, p, data := newSite(f, asNginx), f.Peers[0], Chunks(1, "a")
		s.put("a", data)
		s.put(".config", data)
		f.Mete("seal", "http://"+VaultHost+"/vault/", "--out", s.path(".mete.seal"), "--chunk-size", fmt.Sprint(ChunkSize))
		get := func(lines string) *Process {
			return s.start(p, "get", "--checksums", f.WriteFile("SUMS", fmt.Appendf(nil, lines, sha256.Sum256(data))))
		}
		get("%x  a\n%[1]x  .config\n").AwaitExit(0)
		get("%x  a\n")
		refuses(p, "may be cut short", f.Vault.Sum())
		f.Must(os.Remove(s.path(".config")))
		get("%x  a\n").AwaitExit(0)
	})
}

func TestALinkedDiskThatIsAwayIsNotSealedAsGone(t *testing.T) {
	Run(t, 1, func(f *Fleet) {
		data := filepath.Join(f.Dir, DataName)
		f.Vault.Put("ref/a", Chunks(1, "a"))
		f.Must(os.Symlink("../disk/fasta", filepath.Join(data, "ref/fasta")))
		url, from := f.Vault.URL("publisher")+"ref/", filepath.Join(data, "ref")
		for n, how := range [][]string{{url}, {"--from", from, "--copy-unsafe-links"}, {url, "--from", from, "--copy-unsafe-links"}} {
			args := append([]string{"seal", "--out", filepath.Join(f.Dir, fmt.Sprint("seal", n))}, how...)
			f.Vault.Put("disk/fasta/b", Chunks(1, "b"))
			f.Mete(args...)
			f.Must(os.RemoveAll(filepath.Join(data, "disk/fasta")))
			run := f.start("operator", args)
			run.AwaitExit(1)
			run.Await("fasta.* now leads to nothing")
		}
	})
}

func TestSelectedFilesBehindALinkToADiskThatIsAwayAreKept(t *testing.T) {
	Run(t, 1, func(f *Fleet) {
		p, data := f.Peers[0], filepath.Join(f.Dir, DataName)
		f.Vault.Put("ref/a.fa", Chunks(1, "a"))
		f.Vault.Put("disk/fasta/b.fa", Chunks(1, "b"))
		f.Must(os.Symlink("../disk/fasta", filepath.Join(data, "ref/fasta")))
		p.Start("get", p.URL()+"ref/", "--include", "*.fa").AwaitExit(0)
		whole, err := TreeSum(p.Out)
		f.Must(err)
		f.Must(os.RemoveAll(filepath.Join(data, "disk/fasta")))
		p.Start("get", p.URL()+"ref/", "--include", "*.fa")
		refuses(p, "can no longer follow", whole)
		p.Start("get", p.URL()+"ref/", "--include", "a.fa").AwaitExit(0)
	})
}

func TestAHiddenFileThatASealOfTheListingLacksIsBlamedOnTheSeal(t *testing.T) {
	Run(t, 1, func(f *Fleet) {
		s := newSite(f, asNginx)
		s.put("a", Chunks(1, "a"))
		s.put(".env", Chunks(1, "env"))
		seal := []string{"seal", "http://" + VaultHost + "/vault/", "--out", s.path(".mete.seal"), "--chunk-size", fmt.Sprint(ChunkSize)}
		get := func() { s.start(f.Peers[0], "get", "--files-from", f.WriteFile("names", []byte("a\n.env\n"))) }
		f.Mete(seal...)
		get()
		f.Peers[0].AwaitFailure("again with --from")
		f.Mete(append(seal, "--from", s.path(""))...)
		get()
		f.Peers[0].AwaitDone()
	})
}

func TestFilesBehindALinkThatNginxListsAsBrokenAreKept(t *testing.T) {
	Run(t, 1, func(f *Fleet) {
		s, p := newSite(f, asNginx), f.Peers[0]
		s.put("a", Chunks(1, "a"))
		s.put("sub/big/b", Chunks(1, "b"))
		s.start(p, "get", "--trust-mtime").AwaitExit(0)
		whole := f.Vault.Sum()
		f.Must(os.RemoveAll(s.path("sub/big")))
		s.intercept(func(w http.ResponseWriter, r *http.Request) bool {
			if r.URL.Path == "/vault/sub/" {
				fmt.Fprint(w, `[{"name":"big","type":"other","mtime":"Thu, 01 Jan 1998 00:00:00 GMT"}]`)
			}
			return r.URL.Path == "/vault/sub/"
		})
		s.start(p, "get", "--trust-mtime")
		refuses(p, "can no longer follow", whole)
	})
}

func TestASealOfTheVaultReusesNoHashOfThePublishersCopy(t *testing.T) {
	Run(t, 1, func(f *Fleet) {
		f.Vault.Put("a", Chunks(2, "served"))
		out, own := filepath.Join(f.Dir, "seal"), filepath.Dir(f.WriteFile("own/a", Chunks(2, "own")))
		seal := []string{"seal", f.Vault.URL("publisher"), "--out", out, "--reuse", out, "--chunk-size", fmt.Sprint(ChunkSize)}
		f.Mete(append(seal, "--from", own)...)
		f.Mete(seal...)
		f.Peers[0].Get("--seal", out).AwaitExit(0)
	})
}

func TestAnotherURLOfTheVaultEmptiesNoFolderWhoseDiskIsAway(t *testing.T) {
	Run(t, 1, func(f *Fleet) {
		p := f.Peers[0]
		mountDisk(f)
		p.Get().AwaitExit(0)
		whole := f.Vault.Sum()
		unmountDisk(f)
		p.Start("get", filepath.Join(f.Dir, DataName)+"/", "--trust-mtime")
		refuses(p, "no longer mounted", whole)
	})
}

func TestAListThatNamesTheReleaseNeedNotNameItsMarker(t *testing.T) {
	Run(t, 1, func(f *Fleet) {
		data := Chunks(1, "a")
		f.Vault.Put("a", data)
		f.Vault.Put("READY", []byte("1"))
		f.Peers[0].Get("--marker", "READY").AwaitExit(0)
		f.Peers[0].Get("--marker", "READY", "--files-from-checksums", "--checksums", f.WriteFile("SUMS", fmt.Appendf(nil, "%x  a\n", sha256.Sum256(data)))).AwaitExit(0)
	})
}

func TestAFileMayBecomeABrokenLinkThatTheVaultWouldNeverFollow(t *testing.T) {
	for target, mayBeAway := range map[string]bool{
		"/only/on/the/nodes": false,
		"../../outside/b":    false,
		"../disk/b":          true,
		"../../alias/disk/b": true,
		"../../broken/b":     true,
	} {
		t.Run(target, func(t *testing.T) {
			Run(t, 1, func(f *Fleet) {
				p, link := f.Peers[0], filepath.Join(f.Dir, DataName, "ref/b")
				f.Vault.Put("ref/a", Chunks(1, "a"))
				f.Vault.Put("ref/b", Chunks(1, "b"))
				p.Start("get", p.URL()+"ref/").AwaitExit(0)
				whole, err := TreeSum(p.Out)
				f.Must(errors.Join(err, os.Remove(link), os.Symlink(target, link),
					os.Symlink(DataName, filepath.Join(f.Dir, "alias")), os.Symlink(DataName+"/disk", filepath.Join(f.Dir, "broken"))))
				if p.Start("get", p.URL()+"ref/"); mayBeAway {
					refuses(p, "can no longer follow", whole)
					return
				}
				p.AwaitExit(0)
				if got, err := os.Readlink(filepath.Join(p.Out, "b")); got != target {
					f.Errorf("the copy's link leads to %q (%v)", got, err)
				}
			})
		})
	}
}
