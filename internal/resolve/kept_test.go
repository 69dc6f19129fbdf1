package resolve

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"

	"mete/internal/dataset"
	"mete/internal/state"
)

func TestPartsThatAnEarlierReleaseKeptAreTakenOver(t *testing.T) {
	for part, name := range map[string]string{listingPart: "listing", tablePart: "table-former-0123456789abcdef", historyPart: "changes"} {
		s := sealReader{out: filepath.Join(t.TempDir(), "out")}
		content := []byte("content")
		sound := func(b []byte) bool { return bytes.Equal(b, content) }
		if err := os.Mkdir(state.Dir(s.out), 0o700); err != nil {
			t.Fatal(err)
		} else if err := state.Bytes(state.Name(name)).Write(s.out, append(label(dataset.File{}, content), content...)); err != nil {
			t.Fatal(err)
		}
		if !sound(s.kept(part, dataset.Hash{1}, sound)) || s.shelf().Peek(dataset.Hash{1}).Close() != nil {
			t.Errorf("%s is not taken over", name)
		}
		if sweepSeals(s.out, nil, 0); len(namesIn(s.out)) > 0 {
			t.Errorf("%q are kept, though no seal has them", namesIn(s.out))
		}
	}
}
