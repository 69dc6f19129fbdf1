package depot

import (
	"slices"

	"mete/internal/bitset"
	"mete/internal/dataset"
	"mete/internal/job"
	"mete/internal/store"
)

// Previous says what a finished copy has under the names of a job's files. The zero value has nothing.
type Previous struct {
	sizes []int64 // by the job's file
	same  bitset.Set
}

// Size returns that of a file's previous version, or 0 if there is none, and whether the vault says that it is still the same.
func (p Previous) Size(file int) (size int64, same bool) {
	if p.sizes == nil {
		return 0, false
	}
	return p.sizes[file], p.same.Has(file)
}

// ShareableFiles returns the files of the finished copy at out that all members of job j may see.
// There are none unless each member was on the roster of a job that synced that copy.
func ShareableFiles(out string, j *job.Job) Previous {
	if len(j.Keys) == 0 {
		return Previous{}
	}
	old := publishedAs(out, j)
	if old == nil {
		old = publishedJob(out)
	}
	if old == nil {
		return Previous{}
	}
	entitled := entitledTo(out, old)
	for n, key := range j.Keys {
		if key == 0 && n >= j.Peers { // the rest are authorities
			break
		} else if !entitled[key] {
			return Previous{}
		}
		delete(entitled, key) // the record has only the start of a key, so a second key that starts alike is a stranger's
	}
	p, byName := Previous{make([]int64, len(j.Files)), bitset.New(len(j.Files))}, dataset.NewIndex(old.Files)
	for file, f := range j.Files {
		if was, ok := byName.Find(f.Name); ok && !f.Seal {
			p.sizes[file] = old.Files[was].Size
			p.same.Put(file, old.Files[was].Same(f))
		}
	}
	return p
}

// Entitled returns the members and authorities, as in job.Spec.Keys, of the jobs that synced the finished copy at out.
func Entitled(out string) map[uint64]bool {
	if old := publishedJob(out); old != nil {
		return entitledTo(out, old)
	}
	return nil
}

func entitledTo(out string, old *job.Job) map[uint64]bool {
	entitled := map[uint64]bool{}
	for _, key := range slices.Concat(old.Keys, NightOf(out, old, true).Keys) {
		entitled[key] = true
	}
	return entitled
}

// publishedAs is publishedJob if that is j itself, and otherwise nil. It reads no list of files.
func publishedAs(out string, j *job.Job) *job.Job {
	past, err := store.ReadPast(nil, out)
	if err != nil || !past.Published || past.ID != j.ID {
		return nil
	}
	header, current, err := decodeHeader(past.Meta)
	if !current || err != nil {
		return nil
	}
	old := *j
	old.Keys = header.Keys
	return &old
}

// publishedJob returns the job whose copy is at out, even if a later job has begun there. It is nil if no record says.
func publishedJob(out string) *job.Job {
	archived, _ := store.Archived(out)
	for _, earlier := range archived {
		if earlier.Stands {
			past, _ := ReadPast(earlier.Out)
			return past.Job
		}
	}
	if head, _ := store.ReadPast(nil, out); !head.Published { // which spares the list of files
		return nil
	}
	past, _ := ReadPast(out)
	return past.Job
}
