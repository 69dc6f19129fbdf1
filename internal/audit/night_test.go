package audit

import (
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"testing"
	"time"
)

// The recorder must see what the checker needs. So a real mete is run as it
// is, and behind scripts that each break a promise on its behalf.
func TestRecorderSeesRealViolations(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("a fleet needs a loopback address of its own")
	}
	mete := filepath.Join(t.TempDir(), "mete")
	if out, err := exec.Command("go", "build", "-o", mete, "mete/cmd/mete").CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, out)
	}
	// Each script is written before any is run, or a fork could hold it open.
	const prologue = `#!/bin/sh
[ "$1" = get ] || exec "$METE" "$@"
for arg; do [ "$last" = --out ] && out=$arg; [ "$arg" = 127.0.0.1:0 ] && alone=1; last=$arg; done
`
	t.Setenv("METE", mete)
	cases := map[string]struct {
		script string
		want   []Promise
	}{
		"honest":    {`exec "$METE" "$@"`, nil},
		"forgetful": {`rm -rf "$out" "$(dirname "$out")"/.copy*; exec "$METE" "$@"`, []Promise{NeverReread}},
		// Its bytes are still in its folder, so only asking it finds that it has lost them.
		"amnesiac": {`[ "$alone" ] && exec "$METE" "$@" --out "$out-elsewhere"; exec "$METE" "$@"`, []Promise{SavedIsKept}},
		"boastful": {`echo forged > "$out"; echo '{"event":"saved","ranges":[[0,9]]}'; echo '{"event":"done"}'; exit 3`, []Promise{ExactCopy, WholeOutput, SavedByDone, SavedIsKept, ExitStatus}},
		"greedy":   {`exec "$METE" "$@" --rule direct`, []Promise{RightRule}},
		"idle":     {`exit 1`, []Promise{Finishes}},
	}
	for name, c := range cases {
		if err := os.WriteFile(mete+"-"+name, []byte(prologue+c.script), 0o755); err != nil {
			t.Fatal(err)
		}
	}
	for name, c := range cases {
		t.Run(name, func(t *testing.T) {
			night := Night{Rule: "crash", Chunks: 40, ChunkSize: 100, Patience: time.Second, Lingers: true, Relayed: 1, Busy: time.Millisecond,
				Peers: []Role{{Mishaps: []Mishap{{Kind: "kill-when-done"}, {Kind: "kill-and-ask"}}}}}
			if name == "amnesiac" || name == "forgetful" {
				night.silence = time.Second
			}
			verdict, err := Run(t.Context(), night, mete+"-"+name, t.TempDir())
			if err != nil {
				t.Fatal(err)
			}
			missed := slices.ContainsFunc(c.want, func(p Promise) bool {
				return !slices.ContainsFunc(verdict.Violations, func(v Violation) bool { return v.Promise == p })
			})
			if missed || c.want == nil && verdict.Violations != nil {
				t.Errorf("found %v, want %v", verdict.Violations, c.want)
			}
		})
	}
}
