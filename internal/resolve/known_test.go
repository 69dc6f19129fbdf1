package resolve

import (
	"crypto/ed25519"
	"fmt"
	"runtime"
	"testing"

	"mete/internal/dataset"
	"mete/internal/fleet"
	"mete/internal/job"
	"mete/internal/knownbug"
)

func liveHeap() int64 {
	var m runtime.MemStats
	runtime.GC()
	runtime.GC() // which empties the pools
	runtime.ReadMemStats(&m)
	return int64(m.HeapAlloc)
}

// It measures a hundredth of the largest tree.
func TestTheLargestTreesJobFitsIn256MiB(t *testing.T) {
	files := make([]dataset.File, dataset.MaxEntries/100)
	for i := range files {
		files[i] = dataset.File{Name: fmt.Sprintf("file-%07d", i), Size: 1000, Version: fmt.Sprintf(`"%x"`, i)}
	}
	roster := &fleet.Roster{Peers: []fleet.Peer{{Key: make(ed25519.PublicKey, ed25519.PublicKeySize)}}}
	j, _, err := JobOf(Listing{Files: dataset.ListOf(files)}, Terms{Declaration: job.Declaration{Risk: 1e-9}, ChunkSize: 10_000}, roster)
	if err != nil {
		t.Fatal(err)
	}
	with := liveHeap()
	runtime.KeepAlive(j)
	var broken error
	if whole := 100 * (with - liveHeap()); whole > 256<<20 {
		broken = fmt.Errorf("it would take %d MiB", whole>>20)
	}
	knownbug.Expect(t, "many-files-pass-memory", broken)
}
