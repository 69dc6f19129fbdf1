package fleettest

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"mete/internal/event"
)

// These tests are about which peers work together, where each sees the vault in its own way.

// getOwn has each peer get a file from the vault, under its own name.
func getOwn(f *Fleet, pathOf func(*Peer) string, flags ...string) (oneJob bool) {
	for _, p := range f.Peers {
		p.Start("get", "http://"+p.Name+":x@"+VaultHost+pathOf(p), flags...)
	}
	f.Peers.Await(`"event":"job"`)
	return f.Peers[0].Events(event.Job)[0].ID == f.Peers[1].Events(event.Job)[0].ID
}

func onePath(*Peer) string { return "/ref" }

func hashFlag(data []byte) string { return fmt.Sprintf("--sha256=%x", sha256.Sum256(data)) }

func TestAHashExcusesAReadersOwnQuery(t *testing.T) {
	t.Parallel()
	const unique = `"9f86d081884c7d659a2feaa0c55ad015-x"`
	data, ownPath := Chunks(300, "ref"), func(p *Peer) string { return "/ref-" + p.Name }
	for name, c := range map[string]struct {
		etag, flag string
		path       func(*Peer) string
		together   bool
	}{
		"one URL":                    {`"77"`, hashFlag(data), onePath, true},
		"liars":                      {`"77"`, hashFlag(data) + " --faults=byzantine", onePath, true},
		"two URLs and a unique ETag": {unique, hashFlag(data), ownPath, true},
		"two URLs and a counter":     {`"77"`, hashFlag(data), ownPath, false},
		"no hash":                    {unique, "", onePath, false},
	} {
		t.Run(name, func(t *testing.T) {
			Run(t, 4, func(f *Fleet) {
				f.Vault.Put("", data)
				for night := range 2 { // on the second, each reader has a new ID
					f.Vault.Intercept(func(w http.ResponseWriter, r *http.Request, _ http.Handler) {
						if reader, _, _ := r.BasicAuth(); strings.HasSuffix(r.URL.Path, ".seal") || strings.Contains(r.URL.Path, "absent") {
							http.NotFound(w, r)
							return
						} else if r.URL.Path != "/object" {
							http.Redirect(w, r, fmt.Sprint("/object?reader=", reader, night), http.StatusFound)
							return
						} else if night > 0 && r.Header.Get("Range") != "" {
							f.Errorf("%s reads the file again", reader)
						}
						w.Header().Set("ETag", c.etag)
						http.ServeContent(w, r, "", time.Time{}, bytes.NewReader(data))
					})
					if together := getOwn(f, c.path, strings.Fields(c.flag)...); together != c.together {
						f.Fatalf("the peers have one job: %t", together)
					} else if !together {
						return
					}
					f.Peers.AwaitDone()
					f.Peers.AwaitExit(0)
				}
			})
		})
	}
}

// serveMirrors gives the first peer a mirror of its own, whose file has another mtime.
func serveMirrors(f *Fleet, first, others []byte) {
	f.Vault.Put("", others)
	s := &site{Fleet: f, dialect: asNginx}
	f.Vault.Intercept(func(w http.ResponseWriter, r *http.Request, _ http.Handler) {
		if reader, _, _ := r.BasicAuth(); r.URL.Path != "/ref" {
			http.NotFound(w, r)
		} else if reader == f.Peers[0].Name {
			s.serveFile(w, r, first, time.Unix(800_000_000, 0))
		} else {
			s.serveFile(w, r, others, time.Unix(900_000_000, 0))
		}
	})
}

func TestAHashJoinsMirrorsWithOtherMtimes(t *testing.T) {
	Run(t, 4, func(f *Fleet) {
		data := Chunks(300, "ref")
		serveMirrors(f, data, data)
		for _, flags := range [][]string{{"--faults=byzantine"}, nil, {"--ignore-etags"}} {
			getOwn(f, onePath, append(flags, hashFlag(data))...)
			f.Peers.AwaitDone()
			f.Peers.AwaitExit(0)
			for _, p := range f.Peers {
				p.Out += "-new"
			}
		}
	})
}

func TestReadersOfMirrorsWithNoHashAreToldWhatWouldJoinThem(t *testing.T) {
	Run(t, 4, func(f *Fleet) {
		data := Chunks(60, "ref")
		serveMirrors(f, data, data)
		getOwn(f, onePath, "--faults=byzantine", "--trust-mtime")
		f.Peers[0].Await(`"mismatch".*--seal, or a hash for every file`)
	})
}

func TestAMirrorThatIsBehindHoldsUpOnlyItsOwnReaders(t *testing.T) {
	Run(t, 4, func(f *Fleet) {
		data := Chunks(300, "new")
		serveMirrors(f, Chunks(300, "old"), data)
		getOwn(f, onePath, hashFlag(data), "--beta=0.3")
		f.Peers[1:].AwaitDone()
	})
}
