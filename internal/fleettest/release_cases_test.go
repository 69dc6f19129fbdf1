package fleettest

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"maps"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"mete/internal/event"
)

// These are the cases of TestTheCopyIsAWholeRelease that need a vault of their own.

// refuses requires a get to fail with a message, and to leave the copy with this sum.
func refuses(p *Peer, pattern, sum string) {
	p.fleet.Helper()
	p.AwaitExit(1)
	p.Await(pattern)
	if got, err := TreeSum(p.Out); got != sum {
		p.fatalf("has changed the copy (%v)", err)
	}
}

// mountDisk has the vault call its folder "disk" a mount point.
func mountDisk(f *Fleet) {
	f.Vault.Put("a", Chunks(1, "a"))
	f.Vault.Put("disk/b", Chunks(1, "b"))
	f.Vault.Intercept(func(w http.ResponseWriter, r *http.Request, vault http.Handler) {
		if strings.HasSuffix(r.URL.Path, "/disk/") {
			w.Header().Set("Mete-Mount", "1")
		}
		vault.ServeHTTP(w, r)
	})
}

func unmountDisk(f *Fleet) {
	f.Vault.Intercept(nil)
	f.Must(os.Remove(filepath.Join(f.Dir, DataName, "disk/b")))
}

func TestAFolderWhoseDiskIsAwayIsNotEmptied(t *testing.T) {
	Run(t, 1, func(f *Fleet) {
		p := f.Peers[0]
		mountDisk(f)
		p.Get().AwaitExit(0)
		whole := f.Vault.Sum()
		unmountDisk(f)
		p.Get()
		refuses(p, "no longer mounted", whole)
		p.Get("--skip-unfit-seal")
		refuses(p, "no longer mounted.*--allow unmounted", whole)
		p.Get("--allow", "deletions,web-page,mirror,hang-up")
		refuses(p, "no longer mounted", whole)
		p.Get("--allow", "unmounted")
		p.AwaitDone()
	})
}

func TestAnEmptyDiskInPlaceOfTheRightOneEmptiesNothing(t *testing.T) {
	Run(t, 1, func(f *Fleet) {
		mountDisk(f)
		p, seal := f.Peers[0], []string{"seal", f.Vault.URL("publisher"), "--out", filepath.Join(f.Dir, "seal")}
		p.Get().AwaitExit(0)
		f.Mete(seal...)
		whole := f.Vault.Sum()
		f.Must(os.Remove(filepath.Join(f.Dir, DataName, "disk/b")))
		f.Must(os.Mkdir(filepath.Join(f.Dir, DataName, "disk/lost+found"), 0o700))
		p.Get()
		refuses(p, "no longer mounted", whole)
		run := f.start("operator", seal)
		run.AwaitExit(1)
		run.Await("no longer mounted")
	})
}

func TestADiskThatHasOnlyExcludedFilesIsNotCalledEmpty(t *testing.T) {
	Run(t, 1, func(f *Fleet) {
		mountDisk(f)
		f.Vault.Put("disk/scratch/c", Chunks(1, "c"))
		f.Peers[0].Get("--exclude", "scratch/").AwaitExit(0)
		f.Must(os.Remove(filepath.Join(f.Dir, DataName, "disk/b")))
		f.Peers[0].Get("--exclude", "scratch/").AwaitExit(0)
	})
}

func TestAFolderOfAPathThatIsClosedAfterSealingArrivesClosed(t *testing.T) {
	Run(t, 1, func(f *Fleet) {
		s, p, seal := newSite(f, asPath), f.Peers[0], filepath.Join(f.Dir, "seal")
		s.put("private/a", Chunks(2, "a"))
		f.Mete("seal", "--from", s.path(""), "--out", seal, "--chunk-size", fmt.Sprint(ChunkSize))
		for _, name := range []string{"private", ""} {
			f.Must(os.Chmod(s.path(name), 0o700))
		}
		s.start(p, "get", "--seal", seal).AwaitExit(0)
		for _, name := range []string{"private", ""} {
			info, err := os.Stat(filepath.Join(p.Out, name))
			if f.Must(err); info.Mode().Perm() != 0o700 {
				f.Errorf("%q has mode %v", name, info.Mode())
			}
		}
		f.Mete("verify", p.Out)
	})
}

func TestASkippedSealDoesNotTakeTheCopyBack(t *testing.T) {
	Run(t, 1, func(f *Fleet) {
		p, s := f.Peers[0], newSite(f, asNginx)
		s.put("a", Chunks(2, "a"))
		f.Mete("seal", "http://"+VaultHost+"/vault/", "--out", s.path(".mete.seal"), "--chunk-size", fmt.Sprint(ChunkSize))
		s.put("b", Chunks(2, "b"))
		s.start(p, "get", "--skip-unfit-seal", "--trust-mtime").AwaitExit(0)
		f.Vault.Intercept(func(w http.ResponseWriter, r *http.Request, vault http.Handler) {
			if r.URL.Path == "/vault/" {
				w.WriteHeader(http.StatusForbidden)
			} else {
				s.serve(w, r, vault)
			}
		})
		s.start(p, "get", "--skip-unfit-seal", "--trust-mtime")
		refuses(p, "its seal may be stale", f.Vault.Sum())
	})
}

func TestASingleFileTakesNoMarker(t *testing.T) {
	Run(t, 1, func(f *Fleet) {
		f.Vault.Put("", Chunks(2, "half"))
		for _, command := range []string{"get", "agent"} {
			run := f.Peers[0].Start(command, f.Peers[0].URL(), "--marker", "READY")
			run.AwaitExit(1)
			run.Await("choose the file with --include")
		}
	})
}

func TestAMarkerThatTheSealNamesMustBeThere(t *testing.T) {
	Run(t, 1, func(f *Fleet) {
		s, seal := newSite(f, asNginx), filepath.Join(f.Dir, "seal")
		s.put("a", Chunks(2, "a"))
		s.put("READY", []byte("1"))
		f.Mete("seal", "--from", s.path(""), "--out", seal, "--chunk-size", fmt.Sprint(ChunkSize))
		f.Must(os.Remove(s.path("READY")))
		s.start(f.Peers[0], "get", "--seal", seal, "--marker", "READY", "--include", "a")
		f.Peers[0].AwaitFailure("lacks its marker")
	})
}

// Permissions do not stop root, so the link's target is one that no user can look up.
func TestWhatCannotBeReadBehindALinkIsNotLeftOut(t *testing.T) {
	Run(t, 1, func(f *Fleet) {
		f.Vault.Put("a", Chunks(1, "a"))
		outside := filepath.Dir(f.WriteFile("outside/b", Chunks(1, "b")))
		f.Must(os.Symlink(strings.Repeat("x", 300), filepath.Join(outside, "unread")))
		f.Must(os.Symlink(outside, filepath.Join(f.Dir, DataName, "link")))
		run := f.start("operator", []string{"seal", "--from", filepath.Join(f.Dir, DataName), "--copy-unsafe-links", "--out", filepath.Join(f.Dir, "seal")})
		run.AwaitExit(1)
		run.Await("link/unread.* cannot be read")
	})
}

func TestFilesBehindALinkToADiskThatIsAwayAreKept(t *testing.T) {
	Run(t, 1, func(f *Fleet) {
		p, data := f.Peers[0], filepath.Join(f.Dir, DataName)
		f.Vault.Put("ref/a", Chunks(1, "a"))
		f.Vault.Put("disk/fasta/b", Chunks(1, "b"))
		f.Must(os.Symlink("../disk/fasta", filepath.Join(data, "ref/fasta")))
		p.Start("get", p.URL()+"ref/").AwaitExit(0)
		whole, err := TreeSum(p.Out)
		f.Must(errors.Join(err, os.RemoveAll(filepath.Join(data, "disk/fasta"))))
		p.Start("get", p.URL()+"ref/")
		refuses(p, "can no longer follow", whole)
	})
}

func TestAFileMayBecomeALinkToOneThatTheVaultDoesNotServe(t *testing.T) {
	Run(t, 1, func(f *Fleet) {
		p, python := f.Peers[0], filepath.Join(f.Dir, DataName, "python")
		f.Vault.Put("a", Chunks(1, "a"))
		f.Vault.Put("python", Chunks(1, "own"))
		p.Get().AwaitExit(0)
		f.Must(errors.Join(os.Remove(python), os.Symlink(f.WriteFile("python", Chunks(1, "system")), python)))
		p.Get().AwaitExit(0)
		_, err := os.Readlink(filepath.Join(p.Out, "python"))
		f.Must(err)
	})
}

func TestACacheThatIgnoresQueriesIsFoundOut(t *testing.T) {
	Run(t, 1, func(f *Fleet) {
		f.Vault.Put("sub/a", Chunks(2, "a"))
		var kept sync.Map
		f.Vault.Intercept(func(w http.ResponseWriter, r *http.Request, vault http.Handler) {
			answer := httptest.NewRecorder()
			if !strings.HasSuffix(r.URL.Path, "/") {
				vault.ServeHTTP(w, r)
				return
			}
			vault.ServeHTTP(answer, r)
			first, _ := kept.LoadOrStore(r.URL.Path, answer)
			answer = first.(*httptest.ResponseRecorder)
			maps.Copy(w.Header(), answer.Header())
			w.Write(answer.Body.Bytes())
		})
		f.Peers[0].Get()
		f.Peers[0].AwaitFailure("ignores mete-fresh")
	})
}

func TestPeersOfTwoHostsDoNotBlendTheirFiles(t *testing.T) {
	Run(t, 2, func(f *Fleet) {
		for i, p := range f.Peers {
			host := fmt.Sprint("127.0.0.", i+2)
			listener, err := f.Net.Machine(host).Listen(net.JoinHostPort(host, "80"))
			f.Must(err)
			names := http.NewServeMux()
			names.HandleFunc("/ref", func(w http.ResponseWriter, r *http.Request) {
				w.Header().Set("ETag", `"v1"`)
				http.ServeContent(w, r, "", time.Time{}, bytes.NewReader(Chunks(200, p.Name)))
			})
			server := &http.Server{Handler: names}
			go server.Serve(listener)
			defer server.Close()
			p.Start("get", "http://"+host+"/ref")
		}
		for _, p := range f.Peers {
			p.Await(`"event":"(done|waiting)"`)
			if got, err := os.ReadFile(p.Out); err == nil && !bytes.Equal(got, Chunks(200, p.Name)) {
				p.fatalf("has bytes of the other host")
			}
		}
		usual := f.Peers[0].Events(event.Job)[0].ID
		f.Peers[1].Stop()
		f.Peers[1].Start("get", "http://127.0.0.3/ref", "--canonical", "//127.0.0.2/ref").Await(`"event":"job","id":"` + usual)
	})
}

func TestAChecksumCountsThroughALinkThatIsNotSelected(t *testing.T) {
	Run(t, 1, func(f *Fleet) {
		f.Vault.Put("real/a", Chunks(2, "a"))
		f.Vault.Put("links/b", Chunks(1, "b"))
		f.Must(os.Symlink("../real/a", filepath.Join(f.Dir, DataName, "links/a")))
		list := f.WriteFile("sums", fmt.Appendf(nil, "%x  links/a\n", sha256.Sum256(Chunks(2, "other"))))
		f.Peers[0].Get("--include", "/real/**", "--checksums", list)
		f.Peers[0].AwaitFailure("real/a")
	})
}

func TestAStoppedRunDoesNotDisarmTheGuardAgainstCutLists(t *testing.T) {
	Run(t, 1, func(f *Fleet) {
		p, n := f.Peers[0], &nights{site: newSite(f, asMeteVault), c: releaseCase{dialect: asMeteVault, naming: byList, command: "get"}}
		n.publish(1)
		n.awaitRelease(1)
		whole, files := f.Vault.Sum(), releaseOf(1)
		files["a"] = Chunks(2, "new")
		n.put("a", files["a"])
		n.writeList(files)
		resume := f.Vault.HoldAfter(0)
		p.Get("--checksums", filepath.Join(f.Dir, "sums"), "--files-from-checksums", "--include", "/a").Await(`"event":"start"`)
		p.Stop()
		resume()
		n.writeList(map[string][]byte{"a": files["a"]})
		n.launch()
		refuses(p, "--checksums", whole)
	})
}

func TestANewListIsReadThoughItKeepsItsSizeAndTime(t *testing.T) {
	t.Parallel()
	for _, where := range []string{"on a server", "in a large file"} {
		t.Run(where, func(t *testing.T) {
			Run(t, 1, func(f *Fleet) {
				list, fixed := filepath.Join(f.Dir, "sums"), time.Unix(1, 0)
				publish := func(name string) {
					f.Vault.Put(name, Chunks(2, name))
					line := fmt.Appendf(nil, "%x  a\n%x  %s\n", sha256.Sum256(Chunks(2, "a")), sha256.Sum256(Chunks(2, name)), name)
					f.Must(os.WriteFile(list, bytes.Repeat(line, 8000), 0o644))
					f.Must(os.Chtimes(list, fixed, fixed))
					f.WriteFile("READY", []byte(name))
				}
				f.Vault.Intercept(func(w http.ResponseWriter, r *http.Request, vault http.Handler) {
					data, err := os.ReadFile(filepath.Join(f.Dir, r.URL.Path))
					if err != nil {
						vault.ServeHTTP(w, r)
						return
					} else if w.Header().Set("ETag", `"1-a"`); len(data) == 1 {
						w.Header().Set("ETag", fmt.Sprintf("%q", data))
					}
					http.ServeContent(w, r, "", fixed, bytes.NewReader(data))
				})
				flags := []string{"--checksums", list}
				if where == "on a server" {
					flags = []string{"--checksums", "http://" + VaultHost + "/sums", "--marker", "READY"}
				}
				publish("a")
				f.Peers[0].Agent(append(flags, "--files-from-checksums", "--every", "2s", "--settle", "1s")...)
				f.Peers[0].AwaitCurrent()
				first := f.Vault.Sum()
				time.Sleep(10 * time.Second) // of the virtual clock, after which the agent trusts the list's stamp
				publish("b")
				f.Peers[0].AwaitCurrent(first)
			})
		})
	}
}

func TestAMaintenancePageIsNotSealed(t *testing.T) {
	Run(t, 1, func(f *Fleet) {
		for kind, only := range map[string]string{"text/html": "/ref.tar", "text/plain": ""} {
			f.Vault.Intercept(func(w http.ResponseWriter, r *http.Request, _ http.Handler) {
				if only != "" && r.URL.Path != only {
					http.NotFound(w, r)
					return
				}
				w.Header().Set("ETag", `"page"`)
				w.Header().Set("Content-Type", kind)
				http.ServeContent(w, r, "", time.Time{}, strings.NewReader("Back soon."))
			})
			run := f.start("operator", []string{"seal", "http://" + VaultHost + "/ref.tar", "--out", filepath.Join(f.Dir, "seal")})
			run.AwaitExit(1)
			run.Await("maintenance")
		}
	})
}

func TestAnOrderDoesNotVouchForWhatComesAfterAnOutage(t *testing.T) {
	Run(t, 1, func(f *Fleet) {
		p := f.Peers[0]
		f.Vault.Put("a", Chunks(1, "a"))
		p.Agent("--every", "1m", "--settle", "10s")
		p.AwaitCurrent()
		first := f.Vault.Sum()
		f.Vault.Refuse(http.StatusServiceUnavailable)
		p.Signal(syscall.SIGUSR1)
		time.Sleep(30 * time.Second) // of the virtual clock
		f.Vault.Put("b", Chunks(1, "b"))
		f.Vault.Intercept(nil)
		p.AwaitCount(`waiting for it to settle|"event":"done"`, 3)
		f.Vault.Put("c", Chunks(1, "c"))
		p.AwaitCurrent(first)
	})
}

func TestALateSealFailsACopyThatLacksItsModesOrLinks(t *testing.T) {
	t.Parallel()
	for adds, status := range map[string]int{"nothing": 0, "a mode": 1, "a link": 1} {
		t.Run(adds, func(t *testing.T) {
			Run(t, 3, func(f *Fleet) {
				s := newSite(f, asS3)
				s.put("sub/a", Chunks(60, "a"))
				f.Must(os.Chmod(s.path("sub/a"), 0o664))
				for _, p := range f.Peers[:2] {
					s.start(p, "get", "--beta", "0.34", "--patience", "1s")
				}
				f.Peers[:2].AwaitDone()
				if adds == "a mode" {
					f.Must(os.Chmod(s.path("sub/a"), 0o755))
				} else if adds == "a link" {
					f.Must(os.Symlink("sub", s.path("latest")))
				}
				f.Mete("seal", "s3://vault/", "--credentials", s.awsKeys(), "--from", s.path(""), "--out", s.path(".mete.seal"), "--chunk-size", fmt.Sprint(ChunkSize))
				s.start(f.Peers[2], "get", "--beta", "0.34", "--patience", "1s")
				f.Peers[2].AwaitDone()
				f.Peers[:2].AwaitExit(status)
			})
		})
	}
}

func TestAFolderWhoseDiskIsAwayIsNotSealedAsEmpty(t *testing.T) {
	Run(t, 1, func(f *Fleet) {
		mountDisk(f)
		args := []string{"seal", f.Vault.URL("publisher"), "--out", filepath.Join(f.Dir, "seal")}
		f.Mete(args...)
		unmountDisk(f)
		run := f.start("operator", args)
		run.AwaitExit(1)
		run.Await("no longer mounted")
	})
}

// Each of these sound vaults was once refused by a guard against a wrong copy.
func TestAnOddServerPassesTheGuards(t *testing.T) {
	t.Parallel()
	missing := func(s *site, r *http.Request) bool {
		_, err := os.Stat(s.path(strings.TrimPrefix(r.URL.Path, "/vault/")))
		return err != nil
	}
	for name, c := range map[string]struct {
		naming
		odd    func(*site, *http.Request) bool
		status int
	}{
		"a page with no ETag for missing names": {byListing, missing, http.StatusOK},
		"a denial of missing names":             {byListing, missing, http.StatusForbidden},
		"a denial of every HEAD":                {bySeal, func(_ *site, r *http.Request) bool { return r.Method == http.MethodHead }, http.StatusForbidden},
	} {
		t.Run(name, func(t *testing.T) {
			Run(t, 1, func(f *Fleet) {
				n := &nights{site: newSite(f, asNginx), c: releaseCase{dialect: asNginx, naming: c.naming, command: "get"}}
				f.Vault.Intercept(func(w http.ResponseWriter, r *http.Request, vault http.Handler) {
					if c.odd(n.site, r) {
						w.WriteHeader(c.status)
					} else {
						n.serve(w, r, vault)
					}
				})
				n.put("READY", []byte("which any seal names"))
				for night := 1; night <= 2; night++ {
					n.c.marker = ""
					n.publish(night)
					n.c.marker = "READY"
					n.awaitRelease(night)
				}
			})
		})
	}
}

// Apache's MultiViews answers for "x" with "x.gz".
func TestAFileThatAnswersForADroppedNameIsNotThatFile(t *testing.T) {
	Run(t, 1, func(f *Fleet) {
		n := &nights{site: newSite(f, asHTML), c: releaseCase{dialect: asHTML, naming: byBoth, command: "get"}}
		for _, name := range []string{"x", "x.gz"} {
			f.Must(os.RemoveAll(n.path("x")))
			n.put(name, Chunks(1, name))
			n.writeList(map[string][]byte{name: Chunks(1, name)})
			f.Vault.Intercept(func(w http.ResponseWriter, r *http.Request, vault http.Handler) {
				if r.URL.Path == "/vault/x" {
					r.URL.Path = "/vault/" + name
				}
				n.serve(w, r, vault)
			})
			n.launch()
			f.Peers[0].AwaitDone()
		}
	})
}
