package depot

import (
	"encoding/binary"
	"errors"
	"slices"
	"strings"
	"sync"

	"mete/internal/dataset"
	"mete/internal/job"
	"mete/internal/store"
)

// A Head is a job's record without its list of files. Its header has Files only if an earlier release wrote it.
type Head struct {
	recordHeader
	Published, Finished bool // as in store.Past
	Count               int  // of the files

	beside string       // the output whose state folder has it
	id     dataset.Hash // of its store
}

// An Outline is a job's record in a tenth of the memory that ReadPast takes.
type Outline struct {
	Head
	pages encodedFiles
}

// ReadOutline reads an output's record.
func ReadOutline(out string) (*Outline, error) {
	r := new(Outline)
	head, err := readHead(out, r.pages.AppendPage)
	if head == nil {
		return nil, err
	}
	r.Head = *head
	return r, err
}

// ReadHead is ReadOutline for a caller that needs none of the files.
func ReadHead(out string) (*Head, error) { return readHead(out, func([]byte) {}) }

// searchedPages is how many pages a Search has in memory.
const searchedPages = 32

// Search calls wanted with the files in an output's record, from several goroutines, until it returns true or a page is damaged.
// Few of the files are in memory at a time, so it suits a search that takes long.
func Search(out string, wanted func(dataset.File) bool) (*Head, error) {
	var batch Outline
	ended := false
	searchBatch := func() { ended, batch.pages = ended || batch.MayList(wanted), nil }
	head, err := readHead(out, func(page []byte) {
		if batch.pages.AppendPage(page); len(batch.pages) == searchedPages {
			searchBatch()
		}
	})
	if err == nil {
		batch.Head = *head
		searchBatch()
	}
	return head, err
}

// A pageCounter passes on the pages of a record, and notes what shows whether any is missing.
type pageCounter struct {
	take  func(page []byte)
	files uint64 // as the first page has it
	pages int
}

func (c *pageCounter) AppendPage(page []byte) {
	if c.pages++; c.pages == 1 {
		c.files, _ = binary.Uvarint(page)
	}
	c.take(page)
}

// readHead gives take each page of files, which lasts only for that call.
func readHead(out string, take func(page []byte)) (*Head, error) {
	counter := &pageCounter{take: take}
	past, err := store.ReadOutline(out, counter)
	if err != nil {
		return nil, err
	}
	r := &Head{beside: out, id: past.ID, Published: past.Published, Finished: past.Finished}
	header, current, err := decodeHeader(past.Meta)
	if !current {
		header, err = importRecord(past.Meta)
		r.Count = header.Files.Len()
	} else if err == nil {
		r.Count, err = countOf(counter.files, counter.pages)
	}
	r.recordHeader = header
	return r, err
}

// Table returns the table of the job's seal, as far as it is kept.
func (r *Head) Table() ([]byte, error) { return store.ReadTable(r.beside) }

// MayList reports false only if the job has no file that is wanted. It calls wanted from several goroutines.
func (r *Outline) MayList(wanted func(dataset.File) bool) bool {
	return r.mayHavePage(func(p *decodedPage) bool { return slices.ContainsFunc(p.files, wanted) })
}

// EachRun calls visit with runs of neighbouring files, from several goroutines. It leaves out any that are damaged.
func (r *Outline) EachRun(visit func([]dataset.File)) {
	_ = r.eachPage(func(p *decodedPage) { visit(p.files) })
}

// DiffersFrom reports true only if some file of the job has another name, size or version than the one at its place in a list, or if the record is damaged.
// It stops at the first such file, and leaves out the seal.
func (r *Outline) DiffersFrom(files dataset.List) bool {
	return r.mayHavePage(func(p *decodedPage) bool {
		for n, was := range p.files {
			if at := p.first + n; !was.Seal && (at >= files.Len() || was.Name != files.At(at).Name || was.Size != files.Size(at) || was.Version != files.At(at).Version) {
				return true
			}
		}
		return false
	})
}

// Names returns those of the wanted files, in no order. It calls wanted from several goroutines.
func (r *Outline) Names(wanted func(dataset.File) bool) (names []string, err error) {
	var mu sync.Mutex
	err = r.eachPage(func(p *decodedPage) {
		for _, f := range p.files {
			if wanted(f) {
				mu.Lock()
				names = append(names, strings.Clone(f.Name))
				mu.Unlock()
			}
		}
	})
	return names, err
}

var errFound = errors.New("found")

func (r *Outline) mayHavePage(wanted func(*decodedPage) bool) bool {
	return r.eachPage(func(p *decodedPage) {
		if wanted(p) {
			p.err = errFound
		}
	}) != nil
}

func (r *Outline) eachPage(visit func(*decodedPage)) error {
	if r.Files.Len() == 0 {
		return r.pages.eachPage(visit)
	}
	all := &decodedPage{files: r.Files.Slice()}
	visit(all)
	return all.err
}

// MayGoOn reports false only if the billing period of this finished job, whose copy is or was at out, does not go on in j.
func (r *Head) MayGoOn(out string, j *job.Job) bool {
	noted, err := nightNote.Read(out)
	return r.id == j.ID || !r.Packed || err == nil && (noted.Job == j.ID || !noted.Over) || len(r.SealPages) == 0 && len(j.SealPages) > 0
}
