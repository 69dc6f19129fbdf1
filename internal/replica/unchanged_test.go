package replica

import (
	"crypto/sha256"
	"os"
	"path/filepath"
	"testing"

	"mete/internal/dataset"
	"mete/internal/job"
)

// What 'mete plan' counts as reused, it promises will not be read.
func TestUnchangedCountsNoGuess(t *testing.T) {
	t.Parallel()
	const mtimeAndSize = `"6553f100-3e8"`
	seal := func(name string) func(*job.Spec) {
		return func(s *job.Spec) {
			const pieces = 21
			s.Rule, s.Files = job.Seal, dataset.ListOf(append(s.Files.Slice(), dataset.File{Size: pieces * sha256.Size, Seal: true}))
			for range (pieces*sha256.Size + 99) / 100 {
				s.SealPages = append(s.SealPages, sha256.Sum256([]byte(name)))
			}
		}
	}
	version := func(v string) func(*job.Spec) { return func(s *job.Spec) { s.Files.Slice()[0].Version = v } }
	summed := func(sum string) func(*job.Spec) {
		return func(s *job.Spec) { s.Files.Slice()[0].Checksum = dataset.NewChecksum(dataset.SHA256, sum) }
	}
	moved := func(s *job.Spec) { s.Files.Slice()[0].Name, s.Files.Slice()[0].Object = "0102/a", "/0102/a" }
	type changes []func(*job.Spec)
	for name, c := range map[string]struct {
		was, is changes
		deleted bool
		want    int64
	}{
		"a new seal":                    {is: changes{seal("new")}, want: 2001},
		"a size and a name":             {is: changes{moved, version("2"), seal("new")}, want: 1001},
		"a new checksum":                {was: changes{summed("aa")}, is: changes{summed("bb")}, want: 1001},
		"a move that a checksum proves": {was: changes{summed("aa")}, is: changes{summed("aa"), moved}, want: 2001},
		"an mtime, and a new seal":      {was: changes{version(mtimeAndSize)}, is: changes{version(mtimeAndSize), seal("new")}, want: 1001},
		"a file that was deleted":       {deleted: true, want: 1001},
	} {
		t.Run(name, func(t *testing.T) {
			with := func(all changes) *job.Job {
				return newJob(t, func(s *job.Spec) {
					for _, change := range all {
						change(s)
					}
				})
			}
			was := with(c.was)
			out := save(t, was, was.Layout.Pieces(), true)
			if c.deleted {
				check(t, os.Remove(filepath.Join(out, "a")))
			}
			if got := open(t, out).Unchanged(with(c.is)); got != c.want {
				t.Errorf("%d bytes count as unchanged, want %d", got, c.want)
			}
		})
	}
}
