package depot

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"mete/internal/dataset"
	"mete/internal/job"
	"mete/internal/state"
)

func manyFilesJob(t *testing.T, modTime int64) *job.Job {
	spec := job.Spec{Peers: 1, ChunkSize: 100, Rule: job.Crash}
	for n := range 2*filesPerPage + 1 {
		name := fmt.Sprintf("%05d", n)
		spec.Files = dataset.ListOf(append(spec.Files.Slice(), dataset.File{Name: name, Size: 1, Object: "/\xff/" + name, Version: fmt.Sprintf("%x", sha256.Sum256([]byte(name))), ModTime: modTime}))
	}
	j, err := job.Guarded(spec)
	if err != nil {
		t.Fatal(err)
	}
	return j
}

func record(t *testing.T, out string, j *job.Job) {
	t.Helper()
	s, _, err := OpenStore(out, j, Policy{})
	if err == nil {
		err = s.Close()
	}
	if err != nil {
		t.Fatal(err)
	}
}

func TestARecordIsWholeOrRefused(t *testing.T) {
	t.Parallel()
	j, out := manyFilesJob(t, 1), filepath.Join(t.TempDir(), "out")
	record(t, out, j)
	path := filepath.Join(state.Dir(out), string(state.Job))
	sound, err := os.ReadFile(path)
	if err != nil {
		t.Fatal(err)
	}
	half := len(sound) / 2
	for name, c := range map[string]struct {
		flipped []int
		whole   bool
	}{
		"sound":          {nil, true},
		"the first head": {[]int{50}, true},
		"a page, and an earlier one of the second copy": {[]int{half * 3 / 4, half + half/4}, true},
		"the same page of both copies":                  {[]int{half * 3 / 4, half + half*3/4}, false},
	} {
		damaged := slices.Clone(sound)
		for _, at := range c.flipped {
			damaged[at] ^= 1
		}
		if err := os.WriteFile(path, damaged, 0o600); err != nil {
			t.Fatal(err)
		}
		if past, err := ReadPast(out); c.whole && (err != nil || !slices.Equal(past.Job.Files.Slice(), j.Files.Slice())) || !c.whole && !errors.Is(err, ErrBadRecord) {
			t.Errorf("%s: %v", name, err)
		}
		record(t, out, j)
		if mended, _ := os.ReadFile(path); !bytes.Equal(mended, sound) {
			t.Errorf("%s: the job did not mend its record", name)
		}
	}
}

func TestOtherTimesMakeTheSameJobAndReachItsRecord(t *testing.T) {
	t.Parallel()
	was, is, out := manyFilesJob(t, 2), manyFilesJob(t, 3), filepath.Join(t.TempDir(), "out")
	if was.ID != is.ID || was.String() != is.String() || dataset.Tag(was.Files) != dataset.Tag(is.Files) || !is.HasPiecesOf(was) {
		t.Error("a mirror's times would split the fleet")
	}
	record(t, out, was)
	record(t, out, is)
	if past, err := ReadPast(out); err != nil || !slices.Equal(past.Job.Files.Slice(), is.Files.Slice()) {
		t.Errorf("the record has other files: %v", err)
	}
}

func TestANoteOfSumsFromAnEarlierReleaseStillCounts(t *testing.T) {
	t.Parallel()
	out := filepath.Join(t.TempDir(), "out")
	j, err := job.New(job.Spec{Peers: 1, ChunkSize: 100, Rule: job.Crash, Files: dataset.ListOf([]dataset.File{{Name: "a", Size: 1, Version: "\xff"}, {Name: "b", Size: 1, Version: "1"}})})
	if err != nil {
		t.Fatal(err)
	}
	record(t, out, j)
	if err := sumsNote.Write(out, []byte(`{"a":{"Name":"a","Size":1,"Version":"\ufffd","Checksum":{"Algorithm":"crc32","Sum":"01020304"},"Seal":false,"Raw":{"Object":"","Version":"ff"}},`+
		`"b":{"Name":"b","Size":1,"Version":"1","Checksum":{"Algorithm":"","Sum":""},"Seal":false,"Dropped":true}}`)); err != nil {
		t.Fatal(err)
	}
	for _, form := range []string{"old", "new"} {
		if got, err := WithHeardSums(j, out); err != nil || got.Files.At(0).Checksum.Sum() != "01020304" || !got.Spoilt[1] || j.Files.At(0).Checksum.Known() {
			t.Fatalf("the %s form gives %+v: %v", form, got, err)
		}
		if err := EditSums(out, func(n *NotedSum) bool { return n.Dropped == (n.Name == "b") }); err != nil {
			t.Fatal(err)
		}
	}
}

func TestASearchSeesEachFileOfARecordOnce(t *testing.T) {
	t.Parallel()
	files := make([]dataset.File, (searchedPages+1)*filesPerPage+1)
	for n := range files {
		files[n] = dataset.File{Name: fmt.Sprintf("%06d", n), Size: 1, Version: "v", ModTime: int64(n)}
	}
	j, err := job.Guarded(job.Spec{Peers: 1, ChunkSize: 100, Rule: job.Crash, Files: dataset.ListOf(files)})
	if err != nil {
		t.Fatal(err)
	}
	out := filepath.Join(t.TempDir(), "out")
	record(t, out, j)
	for _, endsAtOnce := range []bool{false, true} {
		seen := make([]int, len(files))
		head, err := Search(out, func(f dataset.File) bool { seen[f.ModTime]++; return endsAtOnce })
		if err != nil || head.Count != len(files) {
			t.Fatalf("the record was not read: %v", err)
		} else if least, most := slices.Min(seen), slices.Max(seen); endsAtOnce && slices.Max(seen[1:]) != 0 || !endsAtOnce && least != 1 || most != 1 {
			t.Errorf("files were seen %d to %d times; the first was wanted: %t", least, most, endsAtOnce)
		}
	}
}
