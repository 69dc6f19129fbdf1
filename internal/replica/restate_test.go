package replica

import (
	"crypto/md5"
	"fmt"
	"os"
	"testing"
	"time"

	"mete/internal/dataset"
	"mete/internal/depot"
	"mete/internal/job"
)

func TestAFileIsKnownByItsFormerVersion(t *testing.T) {
	t.Parallel()
	for former, want := range map[string]int64{"1": 1000, "another": 0} {
		out := save(t, newJob(t, oneFile), 10, true)
		j := newJob(t, func(s *job.Spec) { oneFile(s); s.Files.Slice()[0].Version, s.Files.Slice()[0].Dated = "2", true })
		imported, err := takeUp(t.Context(), out, j, depot.Policy{FormerVersion: func(dataset.File) string { return former }}, nil)
		if check(t, err); imported.Bytes != want {
			t.Errorf("%d bytes are reused where the former version is %q, not %d", imported.Bytes, former, want)
		}
	}
}

func TestAFormerVersionCountsOnlyUntilALaterOneHasBeenSaved(t *testing.T) {
	t.Parallel()
	out := save(t, newJob(t, oneFile), 10, true)
	policy := depot.Policy{FormerVersion: func(dataset.File) string { return "1" }}
	as := func(version string) *job.Job {
		return newJob(t, func(s *job.Spec) { oneFile(s); s.Files.Slice()[0].Version = version })
	}
	_, err := takeUp(t.Context(), out, as("1 with a hash"), policy, nil)
	check(t, err)
	imported, err := takeUp(t.Context(), out, as("1 with another hash"), policy, nil)
	if check(t, err); imported.Bytes != 0 {
		t.Errorf("%d bytes are reused", imported.Bytes)
	}
}

func TestARecordWithNoTimesOfWritingKeepsWhatIsOlderAndSummed(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		written, ahead time.Duration
		unsummed       bool
		want           int64
	}{
		"older":                      {written: -time.Hour, want: 1000},
		"older, with no sum":         {written: -time.Hour, unsummed: true},
		"written since":              {written: time.Hour},
		"since, by a slow clock":     {written: -time.Hour, ahead: -2 * time.Hour},
		"older, by a clock far fast": {written: time.Hour, ahead: 2 * time.Hour, want: 1000},
	} {
		plain := newJob(t, oneFile)
		data, err := os.ReadFile(save(t, plain, 10, true) + "/" + plain.Files.At(0).Name)
		check(t, err)
		uploaded := func(s *job.Spec) {
			oneFile(s)
			if s.Files.Slice()[0].Object, s.Files.Slice()[0].ModTime = "/a", 5e9; !c.unsummed { // the mtime is the uploader's
				s.Files.Slice()[0].Checksum = dataset.NewChecksum(dataset.VaultMD5, fmt.Sprintf("%x", md5.Sum(data)))
			}
		}
		out := save(t, newJob(t, uploaded), 10, true)
		j := newJob(t, func(s *job.Spec) {
			uploaded(s)
			s.Files.Slice()[0].Written, s.Files.Slice()[0].Timed = uint32(time.Now().Add(c.written).Unix()), true
		})
		imported, err := takeUp(t.Context(), out, j, depot.Policy{VaultAhead: c.ahead}, nil)
		if check(t, err); imported.Bytes != c.want {
			t.Errorf("%s: %d bytes are reused, not %d", name, imported.Bytes, c.want)
		}
	}
}

func TestAFormerVersionIsEndedOnlyByOneThatLengthensIt(t *testing.T) {
	t.Parallel()
	const former, withdrawn = `"aaaaaaaaaaaaaaaaaaaaaaaa"`, `"bbbbbbbbbbbbbbbbbbbbbbbb"`
	policy := depot.Policy{FormerVersion: func(f dataset.File) string { return dataset.WithoutSum(f.Version) }}
	as := func(version string) *job.Job {
		return newJob(t, func(s *job.Spec) { oneFile(s); s.Files.Slice()[0].Version = version })
	}
	for between, want := range map[string]int64{withdrawn: 1000, dataset.WithSum(withdrawn, 1<<20): 1000, dataset.WithSum(former, 1<<20): 0} {
		first, second := save(t, as(former), 10, true), save(t, as(between), 10, true)
		imported, err := takeUp(t.Context(), t.TempDir()+"/out", as(dataset.WithSum(former, 2<<20)), policy, []*Replica{open(t, second), open(t, first)})
		if check(t, err); imported.Bytes != want {
			t.Errorf("after %s, %d bytes are reused, not %d", between, imported.Bytes, want)
		}
	}
}
