package advice

import (
	"mete/internal/job"
)

// A member of a small fleet reads a large part of the data. If it read that first, the vault would fill its
// downlink while its neighbours' uplinks stood idle, and they could not make that up. So it spreads its reads over the job.

const (
	pacedFleet = 32       // members; in a larger fleet a share is too small to matter
	readLead   = 16 << 20 // bytes that may be read ahead of the schedule
	readHaste  = 1.25     // the schedule ends at four fifths of the job, which leaves the last pieces time to spread
	longestRun = 16       // neighbouring pieces that are not held apart, as they make one request
)

// early reports whether a read should wait, as this peer is ahead of its schedule and its downlink has other work.
func (a *Advisor) early(piece int) bool {
	if a.held && a.stall == 0 {
		return true
	}
	if a.job.Peers > pacedFleet || a.job.Rule == job.Quorum || a.stall > 0 || piece == a.lastBegun+1 && piece%longestRun != 0 {
		return false
	}
	pieces, haste := float64(a.View.Pieces()), readHaste
	if a.Swarm.Abreast() {
		// Nor does it read far ahead of its uplink, or its pieces would leave memory before they were sent.
		size, waiting := a.job.Layout.PieceSize(), a.Swarm.Unasked()
		if haste = 1; waiting*size > readLead/4 && (waiting+len(a.Account.Reads()))*size > readLead {
			return true
		}
	}
	due := float64(a.begun+len(a.queue)) * float64(a.Swarm.Furthest()) / pieces * haste
	return (float64(a.begun)-due)/pieces*float64(a.job.Layout.Bytes()) > readLead && a.Swarm.HasMoreToPull()
}
