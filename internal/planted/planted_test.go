// Package planted shows that the tests can fail. It plants one known bug at a time in the shipped code,
// and expects a named test to notice. See journal/simulator.md.
package planted

import (
	"encoding/json"
	"flag"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
)

// Off, since it builds the code again for each planted bug, which takes minutes. .ci/run turns it on,
// and so should whoever changes the core.
var withMutants = flag.Bool("mutants", false, "break the shipped code in each known way, and expect a test to notice")

// A mutant is a bug planted in one file under internal/, and the test that must catch it.
type mutant struct {
	name       string
	file       string
	old, new   string
	test, says string // test is "package.Name"; says is part of its complaint
}

var mutants = slices.Concat(caughtByAFleet, caughtByOnePeer, caughtByTheSearch, simplerRules, undoneFixes, inLeaving, inPlaces, inPacks, amongFollowers, inHaste, inAdmission, inSeats, outsideTheCore, inLists, inTeams, amongMisledPeers, inPacing, inTheDiskPath, inTheRepository, inTrees, inFacts, inChanges, inStrikes, pastTheGate)

// TestMutants shows that the checkers bite. It compiles each mutant, so it runs
// only with: go test ./internal/planted -mutants
func TestMutants(t *testing.T) {
	if !*withMutants {
		t.Skip("it takes a minute or two; ask for it with -mutants")
	}
	for _, m := range mutants {
		t.Run(m.name, func(t *testing.T) {
			t.Parallel()
			pkg, test, _ := strings.Cut(m.test, ".")
			cmd := exec.Command("go", "test", "-vet=off", "-tags=full", "-ldflags=-s -w", "-run", "^"+test+"$", "../"+pkg)
			cmd.Env = append(os.Environ(), "GOFLAGS=-overlay="+m.overlay(t)) // so that it reaches a program that the test builds
			out, err := cmd.CombinedOutput()
			if err == nil || !strings.Contains(string(out), m.says) {
				t.Errorf("%s should have failed with %q, but gave:\n%s", m.test, m.says, out)
			}
		})
	}
}

// Planting the bugs takes minutes. That each still has its place, and its test, is seen at once.
func TestEveryPlantedBugFitsTheCode(t *testing.T) {
	for _, m := range mutants {
		t.Run(m.name, func(t *testing.T) {
			m.overlay(t)
			pkg, test, _ := strings.Cut(m.test, ".")
			test, _, _ = strings.Cut(test, "/")
			files, _ := filepath.Glob(filepath.Join("..", pkg, "*_test.go"))
			if !slices.ContainsFunc(files, func(file string) bool {
				source, _ := os.ReadFile(file)
				return strings.Contains(string(source), "\nfunc "+test+"(")
			}) {
				t.Errorf("%s has no test %s", pkg, test)
			}
		})
	}
}

// An edit replaces the one place in a file under internal/ that has some text.
type edit struct{ file, old, new string }

// unmasking has, by mutant, an edit that switches off a second defence which would hide the bug.
var unmasking = map[string][]edit{
	"a match that pins no root":              {{"protocol/verify/repair.go", "f.verdict == match && s.Job.Rule", "false && s.Job.Rule"}},
	"a file with another time is linked":     {{"store/publish.go", "size == f.Size && s.files.sharedMistimed.Load() &&", "false &&"}},
	"a follower's bytes pass for a member's": {{"protocol/swarm/conduct.go", "if v.Attested() && !s.isMember(l.peer) {\n\t\treturn !v.Doubted(i)", "if false {\n\t\treturn !v.Doubted(i)"}},
}

// overlay returns a file that has the go command compile the mutant in place of the original.
func (m mutant) overlay(t *testing.T) string {
	t.Helper()
	check := func(err error) {
		if err != nil {
			t.Fatal(err)
		}
	}
	replace := map[string]string{}
	for _, e := range append([]edit{{m.file, m.old, m.new}}, unmasking[m.name]...) {
		original, err := filepath.Abs(filepath.Join("..", e.file))
		check(err)
		source, err := os.ReadFile(original)
		check(err)
		if n := strings.Count(string(source), e.old); n != 1 {
			t.Fatalf("%s has %q %d times; bring this mutant up to date", e.file, e.old, n)
		}
		replace[original] = filepath.Join(t.TempDir(), "mutant.go")
		check(os.WriteFile(replace[original], []byte(strings.Replace(string(source), e.old, e.new, 1)), 0o644))
	}
	overlay := filepath.Join(t.TempDir(), "overlay.json")
	text, err := json.Marshal(map[string]any{"Replace": replace})
	check(err)
	check(os.WriteFile(overlay, text, 0o644))
	return overlay
}
