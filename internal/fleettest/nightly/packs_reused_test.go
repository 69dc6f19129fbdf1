package nightly

import (
	"fmt"
	"strings"
	"testing"
)

func TestTheUnchangedFilesOfAChangedPackCountAsReused(t *testing.T) {
	t.Parallel()
	for _, rule := range []string{"crash", "seal"} {
		t.Run(rule, func(t *testing.T) { countsAsReused(t, rule) })
	}
}

func countsAsReused(t *testing.T, rule string) {
	withSmallTree(t, rule, func(s *smallTree) {
		const text = "changed"
		s.put(smallName(250), []byte(text))
		unchanged := -len(text)
		for _, data := range s.files {
			unchanged += len(data)
		}
		s.sync(s.Peers)
		for _, p := range s.Peers {
			if _, done, _ := strings.Cut(p.Output(), `"event":"done"`); !strings.Contains(done, fmt.Sprintf(`"reused_bytes":%d`, unchanged)) {
				s.Errorf("%d bytes are unchanged, but a peer says %s", unchanged, done)
			}
		}
	})
}
