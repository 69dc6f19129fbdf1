// Package planted shows that the tests can fail. It plants one known bug at a time in the shipped code,
// and expects a named test to notice. See journal/simulator.md.
package planted

import (
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
)

// Off, since it runs a test for each planted bug, which takes minutes. .ci/run turns it on,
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

// TestMutants shows that the checkers bite. It runs only with: go test ./internal/planted -mutants
func TestMutants(t *testing.T) {
	if !*withMutants {
		t.Skip("it takes a minute or two; ask for it with -mutants")
	}
	shared, inShared := sharedBuild(t)
	shared.compile(t)
	for n, m := range mutants {
		t.Run(m.name, func(t *testing.T) {
			t.Parallel()
			b := shared
			if !inShared[n] {
				b = m.ownBuild(t)
			}
			pkg, test, _ := strings.Cut(m.test, ".")
			cmd := b.command(b.tests(t, pkg), "-test.timeout=10m", "-test.run", "^"+test+"$")
			cmd.Dir, cmd.Env = filepath.Join("..", pkg), append(cmd.Env, fmt.Sprint(switchVariable, "=", switchOf(n)))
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
			m.plant(t)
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

// A change is an edit, with the path and the text of its file.
type change struct {
	edit
	path, source string
}

func (c change) edited() string { return strings.Replace(c.source, c.old, c.new, 1) }

// plant finds the place of each of the mutant's edits.
func (m mutant) plant(t *testing.T) (changes []change) {
	t.Helper()
	for _, e := range append([]edit{{m.file, m.old, m.new}}, unmasking[m.name]...) {
		path, err := filepath.Abs(filepath.Join("..", e.file))
		check(t, err)
		source, err := os.ReadFile(path)
		check(t, err)
		if n := strings.Count(string(source), e.old); n != 1 {
			t.Fatalf("%s has %q %d times; bring the mutant %q up to date", e.file, e.old, n, m.name)
		}
		changes = append(changes, change{e, path, string(source)})
	}
	return changes
}

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}
