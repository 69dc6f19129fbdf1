package protocol

import (
	"testing"
	"time"

	"mete/internal/job"
)

// A read is cut around the spot checks that have arrived when it starts. One that
// was still on its way used to be paid for twice.
func TestNoPieceIsReadDuringItsOwnSpotCheck(t *testing.T) {
	for pieces := 8; pieces < 24; pieces++ { // each job has other samples
		r := newRig(t, job.Quorum, 4, pieces, nil)
		r.watch = func(effect Effect) {
			if read, ok := effect.(Read); ok {
				for _, chunk := range r.disputes.asked {
					if piece, _ := r.job.Layout.Locate(chunk); piece == read.Piece {
						t.Errorf("piece %d of %d is read while its chunk %d is asked for", piece, pieces, chunk)
					}
				}
			}
		}
		r.reader.parallel = pieces
		for ; r.now < 10*time.Second; r.now += TickEvery {
			r.step(Tick{}) // and the vault does not answer
		}
	}
}
