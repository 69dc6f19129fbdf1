package audit

import (
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"testing"
	"time"
)

// compile returns the path of mete, which must be among the programs.
func compile(t *testing.T, programs ...string) string {
	if runtime.GOOS != "linux" {
		t.Skip("a fleet needs a loopback address of its own")
	}
	folder := t.TempDir()
	if out, err := exec.Command("go", append([]string{"build", "-o", folder}, programs...)...).CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, out)
	}
	return filepath.Join(folder, "mete")
}

// The liars are another program's, whose names and flags can change without this package noticing.
func TestTheLiarsTakePart(t *testing.T) {
	mete := compile(t, "mete/cmd/mete", "mete/cmd/mete-lab")
	play := func(attacks ...string) (Verdict, error) {
		night := Night{Rule: "quorum", Beta: 0.25, Liars: 0.25, Chunks: 40, ChunkSize: 100, Patience: time.Second, Lingers: true, Relayed: 4,
			Busy: time.Second, Peers: []Role{{Behaviour: strings.Join(attacks, ",")}, {}, {}, {}}}
		night.until = Convicted // or three honest peers, who need no fourth, may be done before they compare versions with it
		return Run(t.Context(), night, mete, t.TempDir())
	}
	if v, err := play("forge-all"); err != nil || v.Violations != nil || v.Counts[string(Convicted)] == 0 {
		t.Errorf("with a forger: %+v, %v", v, err)
	}
	if _, err := play(slices.Concat(behaviours, guises, []string{"nonsense"})...); err == nil || !strings.Contains(err.Error(), `called "nonsense"`) {
		t.Errorf("only the last attack should be unknown, but: %v", err)
	}
}

// The recorder must see what the checker needs. So a real mete is run as it
// is, and behind scripts that each break a promise on its behalf.
func TestRecorderSeesRealViolations(t *testing.T) {
	mete := compile(t, "mete/cmd/mete")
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
