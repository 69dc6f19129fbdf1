package cli

import (
	"encoding/json"
	"io"
	"log/slog"
	"strings"
	"testing"
)

func TestStageShowsAWarningOfManyHostsOnce(t *testing.T) {
	for flag, want := range map[string]int{"": 2, "--verbose": 4, "--json": 4} {
		var out strings.Builder
		s := newStageScreen(&screen{log: slog.New(slog.NewTextHandler(&out, nil))}, flag == "--verbose")
		if flag == "--json" {
			s.events = json.NewEncoder(io.Discard)
		}
		for _, host := range []string{"n1", "n2", "n3"} {
			s.peerLog(host, []byte(`{"time":"`+host+`","level":"WARN","msg":"weak ETags","files":13}`))
		}
		s.peerLog("n4", []byte(`{"level":"WARN","msg":"weak ETags","files":14}`))
		if got := strings.Count(out.String(), "weak ETags"); got != want {
			t.Errorf("with %q it is shown %d times, want %d:\n%s", flag, got, want, &out)
		}
	}
}
