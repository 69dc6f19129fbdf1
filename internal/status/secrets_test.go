package status

import (
	"strings"
	"testing"
	"time"

	"mete/internal/protocol"
)

// The path of a sharing link is all that guards it, and errors quote the vault's URL.
func TestThePageShowsNoURL(t *testing.T) {
	t.Parallel()
	failed, postponed := newReporter(protocol.Status{}), newReporter(protocol.Status{Complete: true})
	failed.SetFailure(`"s3://secret/ref/": 403 Forbidden`)
	postponed.Looked("https://secret.example: timed out")
	roster, key := serveFleet(t, failed.Answer, postponed.Answer,
		newReporter(protocol.Status{Vault: "https://vault.example/s/secret/genome.fa: 503 Service Unavailable"}).Answer)
	w := watch(t, roster, key, Options{Every: time.Hour, Timeout: time.Minute})
	w.Refresh(t.Context())
	_, page := get(serve(t, "0", w.Handler()).URL+"status.json", "")
	for text, want := range map[string]bool{"secret": false, "403 Forbidden": true, "timed out": true, "genome.fa: 503": true} {
		if strings.Contains(page, text) != want {
			t.Errorf("whether the page has %q should be %v:\n%s", text, want, page)
		}
	}
	for _, p := range w.Refresh(t.Context()).Peers {
		if !strings.Contains(p.Note, "secret") {
			t.Errorf("a member, who has a key, is told only %q", p.Note)
		}
	}
}
