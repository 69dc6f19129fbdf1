package agent

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"mete/internal/disk"
	"mete/internal/knownbug"
	"mete/internal/state"
	"mete/internal/store"
)

// compareRuns sets one run's file aside, lets a later run make its namesake, and reports which of the two stay.
func compareRuns(t *testing.T, earlier, later string, passed bool, meanwhile ...func(earlier, later string) error) (stay [2]bool) {
	out := filepath.Join(t.TempDir(), "v")
	paths := [2]string{out + store.AsideInfix + "2/d/f", out + "/d/f"}
	for i, text := range []string{earlier, later} {
		if err := errors.Join(os.MkdirAll(filepath.Dir(paths[i]), 0o755), os.WriteFile(paths[i], []byte(text), 0o644)); err != nil {
			t.Fatal(err)
		}
	}
	// A link that was set aside leads to the later file, which is not therefore its own namesake.
	if err := errors.Join(os.Mkdir(out+store.AsideInfix+"3", 0o700), os.Symlink(out+"/d", out+store.AsideInfix+"3/d")); err != nil {
		t.Fatal(err)
	}
	e, err := listBelow(state.At(disk.OS, out), []string{"/d"})
	if err != nil {
		t.Fatal(err)
	}
	asides := asidesOf(out)
	for _, change := range meanwhile {
		if err := change(paths[0], paths[1]); err != nil {
			t.Fatal(err)
		}
	}
	e.deleteRemade(asides, passed)
	return [2]bool{!gone(out + store.AsideInfix + "2"), !gone(out + "/d")}
}

func TestALeftoverGoesOnlyIfAnotherFileHasItsBytes(t *testing.T) {
	t.Parallel()
	long := strings.Repeat("x", 1<<20)
	for name, c := range map[string]struct {
		earlier, later string
		passed         bool
		stay           [2]bool
	}{
		"another file":         {"whole", "why", false, [2]bool{true, true}},
		"another, passed":      {"why", "whole", true, [2]bool{true, true}},
		"another end":          {long + "ab", long + "b", false, [2]bool{true, true}},
		"nothing":              {"whole", "", false, [2]bool{true, false}},
		"only a header":        {long, long[1:], false, [2]bool{true, false}},
		"the same":             {"whole", "whole", false, [2]bool{true, false}},
		"cut sooner":           {long + "more", long, false, [2]bool{true, false}},
		"cut later":            {long, long + "more", false, [2]bool{false, true}},
		"the same, and passed": {"whole", "whole", true, [2]bool{false, true}},
		"shorter, and passed":  {long + "more", long, true, [2]bool{true, true}},
	} {
		if stay := compareRuns(t, c.earlier, c.later, c.passed); stay != c.stay {
			t.Errorf("%s: of the earlier and the later file, these stay: %v", name, stay)
		}
	}
	for _, passed := range []bool{false, true} {
		grow := func(earlier, later string) error {
			return errors.Join(os.WriteFile(earlier, []byte("notes, one"), 0o644), os.WriteFile(later, []byte("notes, two"), 0o644))
		}
		if stay := compareRuns(t, "notes", "notes", passed, grow); stay != [2]bool{true, true} {
			t.Errorf("of two files that have grown since they were listed, these stay: %v", stay)
		}
	}
}

func TestOutputThatDiffersInEachRunGivesBackItsRoom(t *testing.T) {
	t.Parallel()
	var broken error
	if compareRuns(t, "built at 10:00, cut", "built at 10:01, whole", true)[0] {
		broken = errors.New("the cut file stays aside, and keeps its room")
	}
	knownbug.Expect(t, "unrepeated-output-holds-room", broken)
}
