package runner

// Under a selection, a member that had finished its data may read all the table of a seal that comes late; see protocol/budget/table.go.
// A note carries that across a restart.

import (
	"bytes"

	"mete/internal/dataset"
	"mete/internal/event"
	"mete/internal/state"
)

// finishedData is what the last job that said done was of.
type finishedData struct {
	Data      dataset.Hash // as in resolve.Listing
	Selection []byte
}

// finishedNote only allows more reads of a table, so its errors are ignored.
var finishedNote = state.Gob[finishedData](state.Finished)

// rememberFinishing tells the job if an earlier run has finished the same data, and has it leave word for a later one.
func (t *try) rememberFinishing() {
	own := finishedData{t.Listing.Data, t.peer.Job.Selection}
	last, err := finishedNote.Read(t.Home)
	if err == nil && last.Data == own.Data && bytes.Equal(last.Selection, own.Selection) {
		t.peer.Debts.Complete = true
		return
	} else if err == nil {
		_ = finishedNote.Remove(t.Home)
	}
	if report := t.peer.Report; len(own.Selection) > 0 && own.Data != (dataset.Hash{}) {
		t.peer.Report = func(e event.Event) {
			if e.Event == event.Done {
				_ = finishedNote.Write(t.Home, own)
			}
			report(e)
		}
	}
}
