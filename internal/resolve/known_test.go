package resolve

import (
	"crypto/ed25519"
	"fmt"
	"net/http"
	"runtime"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"mete/internal/dataset"
	"mete/internal/faketime"
	"mete/internal/fleet"
	"mete/internal/job"
	"mete/internal/knownbug"
	"mete/internal/seal"
	"mete/internal/source"
	"mete/internal/source/sourcetest"
)

func liveHeap() int64 {
	var m runtime.MemStats
	runtime.GC()
	runtime.GC() // which empties the pools
	runtime.ReadMemStats(&m)
	return int64(m.HeapAlloc)
}

// jobBytes returns the memory that a job and its listing take for each file of a large release.
func jobBytes(t *testing.T) int64 {
	const count = 140_000
	files := make([]dataset.File, count)
	for i := range files {
		name := fmt.Sprintf("package%03d/package%04d/package%05d/package%06d/module%07d.py", i/10_000, i/1000, i/100, i/10, i)
		files[i] = dataset.File{Name: name, Size: 1000, Version: seal.VersionOf(name), Object: fmt.Sprintf("data/00/%040d-0701807418ab-8388608@%d", i/8000, i%8000*1000)}
	}
	l, terms := Listing{Files: dataset.ListOf(files)}, Terms{Declaration: job.Declaration{Risk: 1e-9}, ChunkSize: 10_000}
	l.trim(terms)
	roster := &fleet.Roster{Peers: []fleet.Peer{{Key: make(ed25519.PublicKey, ed25519.PublicKeySize)}}}
	j, _, err := JobOf(l, terms, roster)
	if err != nil {
		t.Fatal(err)
	}
	with := liveHeap()
	runtime.KeepAlive(j)
	runtime.KeepAlive(l)
	return (with - liveHeap()) / count
}

// An agent has two jobs at once, and they may take a third of its memory.
func TestTwoJobsOfHalfAMillionFilesFitIn85MiB(t *testing.T) {
	if each := jobBytes(t); each < 12 || 2*500_000*each > 85<<20 {
		t.Errorf("a file takes %d bytes", each)
	}
}

func TestTheLargestTreesJobFitsIn256MiB(t *testing.T) {
	var broken error
	if whole := dataset.MaxEntries * jobBytes(t); whole > 256<<20 {
		broken = fmt.Errorf("it would take %d MiB", whole>>20)
	}
	knownbug.Expect(t, "many-files-pass-memory", broken)
}

func TestAFileIsListedOnceItHasArrivedThoughACacheKeepsIts404(t *testing.T) {
	t.Parallel()
	sums, err := source.ParseChecksums(strings.NewReader(sumsOf("f")))
	sourcetest.Must(t, err)
	faketime.Test(t, func(t *testing.T) {
		time.Sleep(time.Until(lastUpload.Add(time.Hour)))
		var arrived, kept atomic.Bool
		vault := &cachedVault{index: strings.ReplaceAll(datedIndex, `<a href="f">f</a>  02-Mar-2026 04:05  3`, "")}
		src := sourcetest.InMemory(t, "/", func(w http.ResponseWriter, r *http.Request) {
			plain := r.URL.RawQuery == "" // the cache passes queries on
			if r.URL.Path != "/f" || arrived.Load() && !(plain && kept.Load()) {
				vault.ServeHTTP(w, r)
				return
			} else if plain {
				kept.Store(true)
			}
			w.Header().Set("Server", "nginx")
			http.NotFound(w, r)
		})
		list := func() error {
			_, err := releaseOf(t.Context(), t, src, Terms{Checksums: sums})
			return err
		}
		if list() == nil {
			t.Fatal("it has listed a file that is not there")
		}
		vault.index = datedIndex
		arrived.Store(true)
		knownbug.Expect(t, "cached-404-fails-checksums", list())
		kept.Store(false)
		sourcetest.Must(t, list())
	})
}
