package resolve

import (
	"errors"
	"path/filepath"
	"testing"

	"mete/internal/doubt"
	"mete/internal/repo"
	"mete/internal/state"
)

func TestAnOutputKeepsToItsPointerAtAnyAddress(t *testing.T) {
	for name, c := range map[string]struct {
		noted          map[string]repo.Pointer
		served, goesBy int64
	}{
		"a first run":                     {nil, 5, 5},
		"a cache":                         {map[string]repo.Pointer{"here": {Serial: 7}}, 5, 7},
		"a mirror that is behind":         {map[string]repo.Pointer{"origin": {Serial: 7}}, 5, 7},
		"a mirror that is ahead":          {map[string]repo.Pointer{"origin": {Serial: 7}}, 9, 9},
		"e4c7020e's note, at its address": {map[string]repo.Pointer{"here": {Serial: 5}, "before": {Serial: 7}}, 5, 5},
		"e4c7020e's note, at a third one": {map[string]repo.Pointer{"origin": {Serial: 7}, "before": {Serial: 3}}, 5, 7},
	} {
		out := filepath.Join(t.TempDir(), "out")
		folder, err := state.FolderOf(nil, out)
		if err := errors.Join(err, folder.Create(), pointerNote.Write(out, c.noted)); err != nil {
			t.Fatal(err)
		}
		run := PointerOrder{Home: out, Address: "here"}
		p, err := run.Admit(&repo.Pointer{Serial: c.served}, doubt.Set(0))
		if p.Serial != c.goesBy || errors.Is(err, ErrOldPointer) != (c.goesBy != c.served) || run.Note() != nil {
			t.Errorf("%s: it goes by %d: %v", name, p.Serial, err)
		}
		next := PointerOrder{Home: out, Address: "here"}
		if p, _ := next.Admit(&repo.Pointer{Serial: 1}, doubt.Set(0)); p.Serial != c.goesBy {
			t.Errorf("%s: the next run goes by %d", name, p.Serial)
		}
	}
}
