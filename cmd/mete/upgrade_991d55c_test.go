package main

import (
	"encoding/json"
	"flag"
	"fmt"
	"maps"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"mete/internal/testsize"
)

var release991d55c = flag.String("release-991d55c", "", "the `program` of release 991d55c, to write testdata/991d55c afresh with")

// Each archive in testdata/991d55c has what that release left of a tree with folders: the output and its state, the
// log of what was saved, the roster's seed, and the seal if there was one. Under the same roster this build may
// resume the job in place. Under another it must import the pieces.
func TestWhatRelease991d55cSavedIsNotReadAgain(t *testing.T) {
	t.Parallel()
	rosters := []string{"same-roster", "new-roster"}
	if *release991d55c != "" {
		rosters = rosters[:1]
	}
	for _, command := range []string{"get", "agent"} {
		for _, rule := range []string{"crash", "quorum", "seal"} {
			for _, stage := range []string{"finished", "half"} {
				for _, roster := range rosters {
					f := savedState{command, rule, stage}
					t.Run(f.name()+"/"+roster, func(t *testing.T) {
						testsize.Sample(t, 3)
						f.takeUp(t, roster == "same-roster")
					})
				}
			}
		}
	}
}

// A savedState names one archive.
type savedState struct{ command, rule, stage string }

func (f savedState) name() string { return f.command + "-" + f.rule + "-" + f.stage }

func (f savedState) faults() string {
	if f.rule == "crash" {
		return "--faults=crash"
	}
	return "--faults=byzantine"
}

var rosterSeed = regexp.MustCompile(`"seed": *"[^"]+"`)

func (f savedState) takeUp(t *testing.T, sameRoster bool) {
	s := newShopWithFolders(t)
	archive, err := filepath.Abs(filepath.Join("testdata/991d55c", f.name()+".tgz"))
	check(t, err)
	if *release991d55c != "" {
		f.record(s, *release991d55c, archive)
	}
	s.shell("tar -xzf '" + archive + "' --no-same-owner")
	if f.rule == "seal" {
		s.set(".mete.seal", s.contents("seal"))
	}
	if sameRoster {
		check(t, os.WriteFile(filepath.Join(s.dir, "fleet.json"), rosterSeed.ReplaceAllLiteral(s.contents("fleet.json"), s.contents("seed")), 0o644))
	}
	s.peers["p0"] = &process{log: filepath.Join(s.dir, "p0.log")}
	if saved := s.noteSaved(); saved < bigChunks/2 {
		t.Fatalf("the log names only %d saved chunks", saved)
	}
	before := s.bill()
	if s.finish(f.command, f.faults()); f.stage == "finished" && s.bill() > before {
		t.Errorf("%d chunks of a finished copy were read again", s.bill()-before)
	}
}

// record has an earlier build work until the stage, and packs up what it leaves.
func (f savedState) record(s *shop, program, archive string) {
	packed := "out p0.log seed"
	if f.rule == "seal" {
		spawnProgram(s, program, s.dir, "run", "seal", s.url, "--out", "seal",
			"--chunk-size", fmt.Sprint(chunkSize), "--piece-size", fmt.Sprint(4*chunkSize)).exits(s, 0)
		s.set(".mete.seal", s.contents("seal"))
		packed += " seal"
	}
	if s.program = program; f.stage == "half" {
		s.half(f.command, f.faults())
		s.stop()
	} else {
		s.finish(f.command, f.faults())
	}
	s.program = ""
	seed := rosterSeed.Find(s.contents("fleet.json"))
	if seed == nil && !strings.HasSuffix(program, "d013375") {
		s.Fatal("the roster has no seed")
	}
	check(s, os.WriteFile(filepath.Join(s.dir, "seed"), seed, 0o644))
	check(s, os.MkdirAll(filepath.Dir(archive), 0o755))
	s.shell(`grep '"event":"saved"' p0.log >saved; mv saved p0.log; tar -czf '` + archive + `' --owner=0 --group=0 --numeric-owner ` + packed + `; rm -rf out`)
}

// contents reads a file in the site's folder.
func (s *shop) contents(name string) []byte {
	data, err := os.ReadFile(filepath.Join(s.dir, name))
	check(s, err)
	return data
}

// newShopWithFolders returns a shop with a tree, which it lists folder by folder, with modes.
func newShopWithFolders(t *testing.T) *shop {
	s := newShop(t)
	s.set("index/deep/table", text("table", 9))
	s.set("index/empty", []byte{})
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if !strings.HasSuffix(r.URL.Path, "/") {
			s.ServeHTTP(w, r)
			return
		}
		w.Header().Set("Content-Type", "application/json")
		json.NewEncoder(w).Encode(s.listFolder(strings.TrimPrefix(r.URL.Path, "/ref/")))
	}))
	t.Cleanup(func() {
		server.CloseClientConnections()
		server.Close()
	})
	s.url = server.URL + "/ref/"
	return s
}

func (s *shop) listFolder(prefix string) (listing []map[string]any) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, path := range slices.Sorted(maps.Keys(s.files)) {
		rest, inside := strings.CutPrefix(path, prefix)
		switch name, _, deeper := strings.Cut(rest, "/"); {
		case !inside || len(listing) > 0 && listing[len(listing)-1]["name"] == name:
		case deeper:
			listing = append(listing, map[string]any{"name": name, "type": "directory", "mode": "0755"})
		default:
			listing = append(listing, map[string]any{"name": name, "type": "file", "mode": "0644", "size": len(s.files[path]), "etag": s.etag(path)})
		}
	}
	return listing
}
