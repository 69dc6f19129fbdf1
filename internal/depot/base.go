package depot

import (
	"slices"
	"sync"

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
	old := publishedRecord(out)
	if old == nil {
		return Previous{}
	}
	entitled := old.entitled(out)
	for n, key := range j.Keys {
		if key == 0 && n >= j.Peers { // the rest are authorities
			break
		} else if !entitled[key] {
			return Previous{}
		}
		delete(entitled, key) // the record has only the start of a key, so a second key that starts alike is a stranger's
	}
	var mu sync.Mutex
	p, byName := Previous{make([]int64, len(j.Files)), bitset.New(len(j.Files))}, dataset.NewIndex(j.Files)
	compare := func(page *decodedPage) {
		find, same := byName.Finder(), make([]int, 0, len(page.files))
		for i := range page.files {
			was := &page.files[i]
			if file, ok := find(was.Name); ok && !was.Seal {
				if p.sizes[file] = was.Size; was.Same(j.Files[file]) {
					same = append(same, file)
				}
			}
		}
		mu.Lock()
		defer mu.Unlock()
		for _, file := range same {
			p.same.Add(file)
		}
	}
	if old.id == j.ID {
		old.Files = j.Files
	}
	if old.Files != nil {
		compare(&decodedPage{files: old.Files})
	} else if old.pages.eachPage(compare) != nil {
		return Previous{}
	}
	return p
}

// Entitled returns the members and authorities, as in job.Spec.Keys, of the jobs that synced the finished copy at out.
func Entitled(out string) map[uint64]bool {
	if old := publishedRecord(out); old != nil {
		return old.entitled(out)
	}
	return nil
}

// A compactRecord is that of a job, in little memory. Its header has Files only if an earlier release wrote it.
type compactRecord struct {
	recordHeader
	beside string       // the output whose state folder has it
	id     dataset.Hash // of its store
	pages  encodedFiles
}

func (r *compactRecord) entitled(out string) map[uint64]bool {
	keys := r.Keys
	if noted, err := nightNote.Read(out); err == nil && r.isOf(noted.Store) {
		keys = slices.Concat(keys, noted.Keys)
	}
	entitled := map[uint64]bool{}
	for _, key := range keys {
		entitled[key] = true
	}
	return entitled
}

// isOf reports whether the job has this ID. Only a store from before packs can have another name than its job.
func (r *compactRecord) isOf(id dataset.Hash) bool {
	if r.Packed {
		return r.id == id
	}
	past, err := ReadPast(r.beside)
	return err == nil && past.Job.ID == id
}

// publishedRecord returns that of the job whose copy is at out, even if a later job has begun there. It is nil if no record says.
func publishedRecord(out string) *compactRecord {
	r := &compactRecord{beside: out}
	archived, _ := store.Archived(out)
	if at := slices.IndexFunc(archived, func(j store.ArchivedJob) bool { return j.Stands }); at >= 0 {
		r.beside = archived[at].Out
	}
	past, err := store.ReadPastPages(nil, r.beside, &r.pages)
	if err != nil || r.beside == out && !past.Published {
		return nil
	}
	header, current, err := decodeHeader(past.Meta)
	if !current {
		header, err = importRecord(past.Meta)
	} else if err == nil {
		_, err = r.pages.count()
	}
	if r.recordHeader, r.id = header, past.ID; err != nil {
		return nil
	}
	return r
}
