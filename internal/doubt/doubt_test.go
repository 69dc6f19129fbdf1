package doubt

import (
	"errors"
	"fmt"
	"os"
	"strings"
	"testing"
)

func TestAKindWaivesOnlyItsOwnGuard(t *testing.T) {
	for _, given := range kinds {
		s, err := Parse([]string{string(given.kind)})
		if err != nil {
			t.Fatal(err)
		}
		for _, d := range kinds {
			if s.Has(d.kind) != (d.kind == given.kind) {
				t.Errorf("--allow %s: Has(%s) is %t", given.kind, d.kind, s.Has(d.kind))
			}
		}
	}
}

func TestAnUnknownKindIsRefusedWithTheKnownOnes(t *testing.T) {
	for _, name := range []string{"all", "", "Mirror", "mirror deletions"} {
		if _, err := Parse([]string{"mirror", name}); err == nil || !strings.Contains(err.Error(), "deletions, unmounted") {
			t.Errorf("--allow %q: %v", name, err)
		}
	}
}

func TestARefusalNamesItsKindAndKeepsItsReason(t *testing.T) {
	err := fmt.Errorf("a: %w", Unmounted.Refuse(os.ErrNotExist))
	if !strings.HasSuffix(err.Error(), "add --allow unmounted") || !errors.Is(err, os.ErrNotExist) || !Unmounted.Refused(err) || Mirror.Refused(err) {
		t.Error(err)
	}
}

func TestTheManualHasARowForEachKind(t *testing.T) {
	manual, err := os.ReadFile("../../docs/sources.md")
	if err != nil {
		t.Fatal(err)
	}
	for _, d := range kinds {
		if !strings.Contains(string(manual), fmt.Sprintf("\n| `%s` |", d.kind)) {
			t.Errorf("docs/sources.md has no row for %s", d.kind)
		}
	}
}
