package depot

import (
	"cmp"
	"slices"
	"strings"
	"sync"

	"mete/internal/bitset"
	"mete/internal/dataset"
	"mete/internal/job"
	"mete/internal/seal"
	"mete/internal/store"
)

// Previous says what a finished copy has under the names of a job's files. The zero value has nothing.
type Previous struct {
	files       dataset.List   // the job's
	sized, same bitset.Set     // those that had the size that they have now, and the version too
	sizes       map[int]int64  // of the others
	renamed     map[int]string // the names that some files of packs had
}

// Size returns that of a file's previous version, or 0 if there is none, and whether the vault says that it is still the same.
func (p Previous) Size(file int) (size int64, same bool) {
	if p.sizes == nil {
		return 0, false
	} else if p.sized.Has(file) {
		return p.files.Size(file), p.same.Has(file)
	}
	return p.sizes[file], false
}

// Name returns that of a file's previous version, if Size has found one.
func (p Previous) Name(file int) string {
	if p.sizes == nil {
		return ""
	}
	return cmp.Or(p.renamed[file], p.files.At(file).Name)
}

// Shareable reports whether there is a finished copy that all members may see.
func (p Previous) Shareable() bool { return p.sizes != nil }

// ShareableFiles returns the files of the finished copy at out that all members of job j may see.
// There are none unless each member was on the roster of a job that synced that copy.
func ShareableFiles(out string, j *job.Job) Previous {
	if len(j.Keys) == 0 {
		return Previous{}
	}
	old := LastCopy(out)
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
	p, byName := Previous{j.Files, bitset.New(j.Files.Len()), bitset.New(j.Files.Len()), map[int]int64{}, map[int]string{}}, dataset.NewIndex(j.Files)
	gone := goneFiles{}
	compare := func(page *decodedPage) {
		mu.Lock()
		defer mu.Unlock()
		find := byName.Finder()
		for i := range page.files {
			was := &page.files[i]
			file, ok := find(was.Name)
			if j.Rule == job.Seal && j.Layout.HasPacks() && (!ok || !was.Same(j.Files.At(file))) {
				gone.add(was)
			}
			if !ok || was.Seal {
				continue
			} else if was.Size != j.Files.Size(file) {
				p.sizes[file] = was.Size
			} else {
				p.sized.Add(file)
				p.same.Put(file, was.Same(j.Files.At(file)))
			}
		}
	}
	if old.id == j.ID {
		old.Files = j.Files
	}
	if old.eachPage(compare) != nil {
		return Previous{}
	}
	for file := 0; file < j.Files.Len() && len(gone) > 0 && len(gone) <= mostGone; file++ {
		f := j.Files.Ref(file)
		if name, ok := gone[goneKey{f.Size, f.Version}]; ok && j.Layout.Packed(file) && !p.same.Has(file) {
			p.renamed[file] = name
			p.sized.Add(file)
			p.same.Put(file, seal.NamedVersion(*f)) // which is a hash of the bytes
		}
	}
	return p
}

// goneFiles has the names of a copy's files that the next version lacks. Of several that look alike it has the first in order, so that all peers agree.
type goneFiles map[goneKey]string

type goneKey struct {
	size    int64
	version string
}

// mostGone bounds the memory for goneFiles. If there are more, none is used.
const mostGone = 1 << 17

func (g goneFiles) add(f *dataset.File) {
	if f.Size == 0 || f.Seal || f.Version == "" || len(g) > mostGone {
		return
	} else if had, ok := g[goneKey{f.Size, f.Version}]; !ok || f.Name < had {
		g[goneKey{f.Size, strings.Clone(f.Version)}] = strings.Clone(f.Name)
	}
}

// Entitled returns the members and authorities, as in job.Spec.Keys, of the jobs that synced the finished copy at out.
func Entitled(out string) map[uint64]bool {
	if old := LastCopy(out); old != nil {
		return old.entitled(out)
	}
	return nil
}

func (r *Outline) entitled(out string) map[uint64]bool {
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
func (r *Outline) isOf(id dataset.Hash) bool {
	if r.Packed {
		return r.id == id
	}
	past, err := ReadPast(r.beside)
	return err == nil && past.Job.ID == id
}

// LastCopy returns the record of the job whose copy is at out, even if a later job has begun there. It is nil if no record says.
func LastCopy(out string) *Outline {
	beside := out
	archived, _ := store.Archived(out)
	if at := slices.IndexFunc(archived, func(j store.ArchivedJob) bool { return j.Stands }); at >= 0 {
		beside = archived[at].Out
	}
	r, err := ReadOutline(beside)
	if err != nil || beside == out && !r.Published {
		return nil
	}
	return r
}
