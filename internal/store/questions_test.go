package store_test

import (
	"context"
	"fmt"
	"io/fs"
	"path/filepath"
	"runtime"
	"testing"
	"weak"

	"mete/internal/dataset"
	"mete/internal/disk"
	"mete/internal/store"
)

// An agent asks the vault for modes after its jobs have ended, and its releases may come faster than it asks.
func TestQuestionsForTheVaultKeepNoPastJobInMemory(t *testing.T) {
	type weight [1 << 10]byte
	var jobs, questions []weak.Pointer[weight]
	v := newLinkedVersions(t, "", 1)
	publish := func() {
		job, question := new(weight), new(weight)
		jobs, questions = append(jobs, weak.Make(job)), append(questions, weak.Make(question))
		at := site{t, disk.OS, filepath.Join(v.top, fmt.Sprint(len(v.copies)))}
		j := newJob(at.out, dataset.File{Name: "same", Size: 9})
		s, _, err := store.Open(store.Options{FS: at.fs, Out: at.out, Job: j.id, Layout: j.layout, Policy: store.Policy{Like: v.inUse, Overrides: v.Overrides,
			SetAside: func(string, []string) { job[0]++ },
			LateModes: func(context.Context, bool) (map[string]fs.FileMode, error) {
				question[0]++
				return map[string]fs.FileMode{"same": 0o644}, nil
			}}})
		must(t, err)
		defer s.Close()
		at.write(s, j, 0)
		at.sync(s)
		must(t, s.Publish())
		v.copies = append(v.copies, at.out)
	}
	for n := 1; n <= 5; n++ {
		publish()
		v.use(n)
	}
	runtime.GC()
	for n := range jobs {
		// The last two were waiting for the switch, and in use, when the last was published.
		if job, question := jobs[n].Value() != nil, questions[n].Value() != nil; job || question != (n >= len(jobs)-2) {
			t.Errorf("of release %d, the job is in memory: %v, and the question: %v", n+1, job, question)
		}
	}
	runtime.KeepAlive(v)
}
