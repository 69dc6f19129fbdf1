package cli

import (
	"encoding/json"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"unicode"

	"mete/internal/event"
)

// A member on another job says in its own words what that is, and the operator is shown them.
func TestAPeerCannotSteerATerminalThroughJSON(t *testing.T) {
	const about = "é \u009b2J \u009d0;title\u009c \x7f \x1b[2J \u202e \U000e0041"
	for _, stream := range []**os.File{&os.Stdout, &os.Stderr} {
		file, err := os.Create(filepath.Join(t.TempDir(), "output"))
		if err != nil {
			t.Fatal(err)
		}
		was := *stream
		*stream = file
		s, err := (&screenFlags{json: stream == &os.Stdout, logFormat: "json"}).newScreen()
		if err == nil {
			s.report(event.Event{Event: "mismatch", Peer: "p1", Reason: about})
		}
		*stream = was
		file.Close()
		line, _ := os.ReadFile(file.Name())
		if strings.ContainsFunc(strings.TrimSpace(string(line)), func(c rune) bool { return !unicode.IsPrint(c) }) {
			t.Errorf("%s is given %q", was.Name(), line)
		}
		var said struct{ Reason, How string } // in an event, and in the log
		if err := json.Unmarshal(line, &said); err != nil || said.Reason+said.How != about {
			t.Errorf("%s decodes as %q (%v)", was.Name(), said, err)
		}
	}
}
