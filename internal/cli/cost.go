package cli

import (
	"cmp"
	"path"
	"strings"

	"mete/internal/event"
	"mete/internal/source"
)

// datasetName is the last element of the data's path, or else its host. Status pages show it with no login, so it is never the whole URL.
func datasetName(rawURL, canonical string) string {
	if rawURL = cmp.Or(canonical, rawURL); !strings.HasPrefix(rawURL, "file:") && strings.Contains(rawURL, "://") {
		rawURL = source.Redact(rawURL)
	}
	return path.Base(rawURL)
}

// trackVault tells the screen which data the peer works on, and has its source count for that screen.
func (p *peerFlags) trackVault(rawURL string) {
	p.dataset = cmp.Or(string(p.name), datasetName(rawURL, p.options.Canonical))
	p.traffic.ChunkSize, p.options.Traffic = int64(p.chunkSize), &p.traffic
}

// trackOutcome follows a sync by its events. An agent's sync ends when it switches or fails.
// A get may read more while it serves others, so its bill stays open until the screen closes.
func (s *screen) trackOutcome(e event.Event) {
	if e.Event == s.success {
		s.succeeded()
	}
	if s.success == event.Switched && (e.Event == event.Switched || e.Event == event.Failed || e.Event == event.Rejected) {
		s.closeBill()
	}
}

// succeeded notes that a verified copy is in place.
func (s *screen) succeeded() {
	if s.reporter.Succeeded(); s.onSuccess != nil {
		s.onSuccess()
	}
}

// closeBill reports what the peer has cost since the last such report, if anything.
func (s *screen) closeBill() {
	if c := s.reporter.CloseBill(); c.Requests+c.Bytes+c.Moved > 0 {
		s.emit(event.Event{Event: event.Cost, ReadBytes: c.Bytes, Reads: c.Chunks, Requests: c.Requests, MovedBytes: c.Moved})
	}
}
