package pipeline

import (
	"testing"

	"mete/internal/dataset"
	"mete/internal/job"
)

// A kill adds the window to the count of reads, so larger pieces must not make the least window larger.
func TestAKillFitsInALittleRoomUnderMaxReads(t *testing.T) {
	t.Parallel()
	const chunks, room = 20_000, 420
	for _, pieceChunks := range []int{4, 24, 96} {
		j, err := job.New(job.Spec{Peers: 1, Files: dataset.ListOf([]dataset.File{{Size: chunks * 10_000}}), ChunkSize: 10_000, PieceChunks: pieceChunks, Rule: job.Crash})
		must(t, err)
		p := newPacer(j.Layout.PieceSize(), 2, mostAhead(j, chunks+room))
		if ahead := p.mostPieces * pieceChunks; ahead > room {
			t.Errorf("with pieces of %d chunks a kill may cost %d, where %d are to spare", pieceChunks, ahead, room)
		}
	}
}
