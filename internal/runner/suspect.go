package runner

import (
	"context"

	"mete/internal/event"
)

// suspectingDocuments returns the peer's report, which first has the pointer and the list of checksums read again if the job may rest on a damaged download.
// Such a job fails, or else is this node's alone, so that it meets others on another job and waits.
func (t *try) suspectingDocuments(ctx context.Context) func(event.Event) {
	report, terms, home, metStranger := t.peer.Report, t.Terms, t.Home, false
	return func(e event.Event) {
		if metStranger = metStranger || e.Event == event.Mismatch; e.Event == event.Failed || e.Event == event.Waiting && metStranger {
			terms.Suspect(ctx, home)
		}
		report(e)
	}
}
