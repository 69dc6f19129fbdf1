package resolve

import (
	"fmt"

	"github.com/dustin/go-humanize"

	"mete/internal/dataset"
	"mete/internal/job"
	"mete/internal/protocol/verify"
)

// maxCheckBytes is the room for spot checks, each of which is a chunk that stays in memory for the whole job.
const maxCheckBytes = 48 << 20

// checkMemory refuses a job whose pieces or spot checks would take too much memory.
func checkMemory(j *job.Job) error {
	const orElse = "or, if this machine has the memory, say how much mete may use, as with GOMEMLIMIT=2GiB in its environment"
	if size := j.Layout.PieceSize(); dataset.PiecesTooLarge(size, j.ChunkSize, j.Layout.Bytes()) {
		advice := "give a --chunk-size of at most"
		if len(j.SealPages) > 0 {
			advice = "have the publisher run 'mete seal' or 'mete publish' again with a --chunk-size and --piece-size of at most"
		}
		return fmt.Errorf("pieces of %s would take a peer past 256 MiB of memory; %s %d, %s", humanize.IBytes(uint64(size)), advice, dataset.HugePiece, orElse)
	}
	if pieces := j.Layout.Pieces(); pieces > dataset.PieceLimit {
		return fmt.Errorf("%s in %d pieces is past the limit of %d pieces, which bounds a peer's memory; sync it as several jobs, %s", humanize.Bytes(uint64(j.Layout.Bytes())), pieces, dataset.PieceLimit, orElse)
	}
	if !j.Rule.Signed() {
		return nil
	}
	checks := int64(verify.SampleSize(j) + j.Liars) // each liar can cause one
	if min(checks*int64(j.ChunkSize), j.Layout.Bytes()) > maxCheckBytes {
		return fmt.Errorf("up to %d spot checks of %s each would take a peer past 256 MiB of memory; publish a seal, or give a smaller --chunk-size, such as %d, %s",
			checks, humanize.IBytes(uint64(j.ChunkSize)), maxCheckBytes/(2*checks), orElse)
	}
	return nil
}
