package fleettest

import (
	"os"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"mete/internal/state"
)

// The store restores the piece, but not the record that it was an own read.
func TestADamagedJournalMakesNoFlipPassForAQuorumsWord(t *testing.T) {
	Run(t, 5, func(f *Fleet) {
		var flipper Flipper
		var flipped atomic.Int64 // the chunk, plus one
		flipper.Set(func(_ string, from, to int) (int, bool) {
			return from, to-from > ChunkSize && flipped.CompareAndSwap(0, int64(from/ChunkSize+1))
		})
		f.Vault.Config.Digest = true
		f.Vault.Intercept(flipper.Serve)
		f.Vault.Put("", Chunks(170, "a"))
		reader, flags := f.Peers[0], append([]string{"--faults", "byzantine", "--read-twice", "never"}, stay...)
		reader.Get(flags...)
		if !Until(func() bool { return slices.Contains(savedChunks(reader), flipped.Load()-1) }) {
			f.Fatal("no damaged read was saved")
		}
		time.Sleep(2 * time.Second) // for later syncs, which repeat the piece's record
		reader.Stop()
		journal := state.Journal.In(state.Dir(reader.Out))
		info, err := os.Stat(journal)
		f.Must(err)
		f.Must(os.Truncate(journal, info.Size()/2))
		f.Peers[1:].Get(flags...)
		f.Peers[1:].AwaitDone()
		reader.Get(flags...)
		reader.AwaitDone()
	})
}
