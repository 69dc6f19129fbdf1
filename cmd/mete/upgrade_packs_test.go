package main

import (
	"bytes"
	"crypto/sha256"
	"encoding/json"
	"flag"
	"fmt"
	"maps"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"

	"mete/internal/event"
	"mete/internal/testsize"
)

var unpackedBuilds = flag.String("unpacked-builds", "", "a `folder` with mete-COMMIT for each build before packs, to write testdata/unpacked afresh with")

// Each archive in testdata/unpacked has what a build from before packs left of a tree with many small files. There each file
// was a piece of its own, so a half-done copy has some files of most of today's packs, and lacks the others.
// Release dea0d410 had packs, and is there too.
func TestWhatWasSavedBeforePacksIsNotReadAgain(t *testing.T) {
	t.Parallel()
	for _, build := range []string{"d013375", "0790001", "991d55c", "5224fb4", "dea0d410"} {
		for _, command := range []string{"get", "agent"} {
			for _, rule := range []string{"crash", "quorum", "seal"} {
				for _, stage := range []string{"finished", "half"} {
					if f := (savedState{command, rule, stage}); build != "d013375" || stage == "finished" && rule != "seal" { // its seals were already replaced by 0790001
						t.Run(build+"-"+f.name(), func(t *testing.T) {
							testsize.Sample(t, 4)
							f.takeUpIntoPacks(t, build)
						})
					}
				}
			}
		}
	}
}

func (f savedState) takeUpIntoPacks(t *testing.T, build string) {
	s := newShop(t)
	const largeChunks = 160
	s.with(func() { s.files = map[string][]byte{"large": text("large", largeChunks)} })
	for n := range 140 {
		s.set(fmt.Sprint("small", n), text(fmt.Sprint("small", n), 1+n%2)[:chunkSize*(1+n%2)-n])
	}
	var asked sync.Map // chunks, as the dataset numbers them
	server := startDrainable(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		for _, chunk := range s.chunksAskedFor(r) {
			asked.Store(chunk, true)
		}
		s.ServeHTTP(w, r)
	}))
	t.Cleanup(server.stop)
	s.url, s.servers = server.URL+"/ref/", append(s.servers, server)

	archive, err := filepath.Abs(filepath.Join("testdata/unpacked", build+"-"+f.name()+".tgz"))
	check(t, err)
	if *unpackedBuilds != "" {
		roster := s.contents("fleet.json")
		if build == "d013375" { // which knew no seed; the real list of peers follows, and wins
			check(t, os.WriteFile(filepath.Join(s.dir, "fleet.json"), rosterSeed.ReplaceAllLiteral(roster, []byte(`"peers":[]`)), 0o644))
		}
		f.record(s, filepath.Join(*unpackedBuilds, "mete-"+build), archive)
		check(t, os.WriteFile(filepath.Join(s.dir, "fleet.json"), roster, 0o644))
		asked.Clear()
	}
	s.shell("tar -xzf '" + archive + "' --no-same-owner")
	if f.rule == "seal" {
		s.set(".mete.seal", s.contents("seal"))
	}
	log, before := s.contents("p0.log"), s.bill()
	check(t, os.Remove(filepath.Join(s.dir, "p0.log")))
	flags := []string{f.faults()}
	if build == "d013375" { // its record names no object, so only a checksum can show that a file is the same
		var sums []byte
		for name, data := range s.files {
			sums = fmt.Appendf(sums, "%x  %s\n", sha256.Sum256(data), name)
		}
		check(t, os.WriteFile(filepath.Join(s.dir, "sums"), sums, 0o644))
		flags = append(flags, "--checksums=sums")
	}
	if s.finish(f.command, flags...); f.stage == "finished" && s.bill() > before {
		t.Errorf("%d chunks of a finished copy were read again", s.bill()-before)
	}
	small := 0
	for line := range bytes.Lines(log) {
		var e event.Event
		check(t, json.Unmarshal(line, &e))
		for _, r := range e.Ranges {
			for chunk := r[0]; chunk < r[1]; chunk++ {
				if _, again := asked.Load(int(chunk)); again {
					t.Errorf("chunk %d was saved, and was read again", chunk)
				} else if chunk >= largeChunks {
					small++
				}
			}
		}
	}
	if small == 0 {
		t.Error("the log names no saved chunk of a small file")
	}
}

// chunksAskedFor returns those of the dataset that a request reads.
func (s *shop) chunksAskedFor(r *http.Request) (chunks []int) {
	var from, to, first int
	name := strings.TrimPrefix(r.URL.Path, "/ref/")
	if n, _ := fmt.Sscanf(r.Header.Get("Range"), "bytes=%d-%d", &from, &to); n < 2 || name == ".mete.seal" {
		return nil
	}
	s.with(func() {
		for _, other := range slices.Sorted(maps.Keys(s.files)) {
			if other < name && other != ".mete.seal" {
				first += (len(s.files[other]) + chunkSize - 1) / chunkSize
			}
		}
	})
	for chunk := from / chunkSize; chunk <= to/chunkSize; chunk++ {
		chunks = append(chunks, first+chunk)
	}
	return chunks
}
