package lastsync

import (
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"mete/internal/dataset"
	"mete/internal/job"
	"mete/internal/state"
)

// jobOf takes a name that ends in "/" for a folder's, and "+" for a seal's table.
func jobOf(names string) *job.Job {
	j := new(job.Job)
	for name := range strings.FieldsSeq(names) {
		f := dataset.File{Name: strings.TrimSuffix(name, "/"), Seal: name == "+"}
		if f.Seal {
			j.SealPages = make([]dataset.Hash, 1)
		} else if f.Name != name {
			f.Mode = fs.ModeDir
		}
		j.Files = dataset.ListOf(append(j.Files.Slice(), f))
	}
	return j
}

func TestTheNoteHasTheLastFinishedSyncAndAllThatBeganSince(t *testing.T) {
	out := filepath.Join(t.TempDir(), "out")
	if err := os.Mkdir(state.Dir(out), 0o700); err != nil {
		t.Fatal(err)
	} else if _, found, err := Read(out); found || err != nil {
		t.Fatal("a new output has a note", err)
	}
	for _, step := range []struct {
		do          func(string, *job.Job) error
		files, want string
		unsealed    bool
	}{
		{Begin, "b d empty/ +", "b d", false},
		{Finish, "b d empty/ +", "b d", false},
		{Begin, "a b c/ c/x", "a b c/x d", true},
		{Begin, "b d e +", "a b c/x d e", true},
		{Finish, "b d e +", "b d e", false},
		{Begin, "b d e", "b d e", true},
		{Finish, "b d e +", "b d e", false},
		{Finish, "empty/", "", true},
	} {
		if err := step.do(out, jobOf(step.files)); err != nil {
			t.Fatal(err)
		}
		n, found, err := Read(out)
		if got := strings.Join(slices.Collect(n.Names()), " "); got != step.want || n.Unsealed != step.unsealed || !found || err != nil {
			t.Fatalf("after %q the note has %q, unsealed %t (found %t, %v)", step.files, got, n.Unsealed, found, err)
		}
	}
}

func BenchmarkAMillionFiles(b *testing.B) {
	j := &job.Job{Spec: job.Spec{Files: dataset.ListOf(make([]dataset.File, 1e6))}}
	for n := range j.Files.Len() {
		j.Files.Slice()[n].Name = fmt.Sprintf("lib/python3/site-packages/package%06d/module%d.py", n/10, n%10)
	}
	for name, n := range map[string]Note{"first": {}, "unchanged": Note{}.With(j)} {
		b.Run(name, func(b *testing.B) {
			b.ReportAllocs()
			for b.Loop() {
				n.With(j)
			}
		})
	}
}
