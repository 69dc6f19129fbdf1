package depot

import (
	"bytes"
	"encoding/binary"
	"encoding/json"

	"github.com/zeebo/xxh3"

	"mete/internal/background"
	"mete/internal/dataset"
	"mete/internal/job"
	"mete/internal/spool"
)

// A job's record is a state table. Its head is recordMagic and a recordHeader in JSON. Each of its pages
// is the number of the job's files, as a uvarint, and then the next of them as a spool stream.
// Releases dea0d410 and a45b5564 wrote factlessMagic, and kept no log of facts.
const recordMagic, factlessMagic = "mete job 4\n", "mete job 3\n"

// A recordHeader is all of a record but the files.
type recordHeader struct {
	job.Spec
	Host     string       // where the vault was last reached; earlier releases did not say
	FilesSum xxh3.Uint128 // of all their fields
	hasFacts bool
}

func encodeHeader(spec job.Spec, host string) ([]byte, error) {
	h := recordHeader{spec, host, dataset.QuickSum(spec.Files), true}
	h.Files = dataset.List{}
	text, err := json.Marshal(h)
	return append([]byte(recordMagic), text...), err
}

const filesPerPage = 2048

// filePages are the state.Pages of a record.
type filePages dataset.List

func (p filePages) Pages() int { return dataset.List(p).Len()/filesPerPage + 1 }

func (p filePages) EncodedPage(n int) []byte {
	files := dataset.List(p)
	page := bytes.NewBuffer(binary.AppendUvarint(nil, uint64(files.Len())))
	_ = spool.Write(page, (*dataset.File).Fields, files.Between(n*filesPerPage, min((n+1)*filesPerPage, files.Len()))) // memory takes every write
	return page.Bytes()
}

// encodedFiles are filePages as they were read.
type encodedFiles [][]byte

func (e *encodedFiles) AppendPage(encoded []byte) { *e = append(*e, bytes.Clone(encoded)) }

// count returns the number of files, unless a page is missing.
func (e encodedFiles) count() (int, error) {
	if len(e) == 0 {
		return 0, spool.ErrDamaged
	}
	stated, _ := binary.Uvarint(e[0])
	return countOf(stated, len(e))
}

// countOf returns the number of files that a record states, if it has the pages for that.
func countOf(stated uint64, pages int) (int, error) {
	if stated/filesPerPage+1 != uint64(pages) || stated > dataset.MaxEntries+1 {
		return 0, spool.ErrDamaged
	}
	return int(stated), nil
}

// decode returns the files, if they have this sum. If the process has such a list already, that is the result, and no page is decoded.
func (e encodedFiles) decode(sum xxh3.Uint128) (dataset.List, error) {
	count, err := e.count()
	if err != nil {
		return dataset.List{}, err
	}
	for _, files := range dataset.Shared() {
		if files.Len() == count && dataset.QuickSum(files) == sum {
			return files, nil
		}
	}
	packer := dataset.NewPacker(count)
	for p := range background.Ahead(len(e), e.decodePage) {
		if p.err != nil {
			return dataset.List{}, spool.ErrDamaged
		}
		for _, f := range p.files {
			packer.Add(f)
		}
	}
	list := packer.List()
	if list.Len() != count || dataset.QuickSum(list) != sum {
		return dataset.List{}, spool.ErrDamaged
	}
	return list, nil
}

// A decodedPage is used again for later pages.
type decodedPage struct {
	first int // its place in the list
	files []dataset.File
	err   error
}

// eachPage calls visit for each page, from several goroutines, until it sets a page's err.
func (e encodedFiles) eachPage(visit func(*decodedPage)) error {
	decode := func(n int, p decodedPage) decodedPage {
		if p = e.decodePage(n, p); p.err == nil {
			visit(&p)
		}
		return p
	}
	if len(e) == 0 {
		return nil
	} else if first := decode(0, decodedPage{}); first.err != nil { // most searches end there
		return first.err
	}
	for p := range background.Ahead(len(e)-1, func(n int, p decodedPage) decodedPage { return decode(n+1, p) }) {
		if p.err != nil {
			return p.err
		}
	}
	return nil
}

// decodePage returns a page, in the memory of a spare one.
func (e encodedFiles) decodePage(n int, p decodedPage) decodedPage {
	page := bytes.NewReader(e[n])
	_, _ = binary.ReadUvarint(page) // the count, which the first page has given
	p.first, p.files = n*filesPerPage, p.files[:0]
	p.err = spool.Read(page, (*dataset.File).Fields, func(f dataset.File) error {
		if p.files = append(p.files, f); len(p.files) > filesPerPage {
			return spool.ErrDamaged
		}
		return nil
	})
	return p
}

// decodeHeader reports whether a record is in this release's format, and if so returns all of it but the files.
func decodeHeader(head []byte) (h recordHeader, current bool, err error) {
	text, current := bytes.CutPrefix(head, []byte(recordMagic))
	if h.hasFacts = current; !current {
		text, current = bytes.CutPrefix(head, []byte(factlessMagic))
	}
	if current {
		err = json.Unmarshal(text, &h)
	}
	return h, current, err
}

// decodeRecord returns the header with its files. Those may be another job's too, and must not be changed.
func decodeRecord(head []byte, pages encodedFiles) (recordHeader, error) {
	h, current, err := decodeHeader(head)
	if !current {
		return importRecord(head)
	} else if err == nil {
		h.Files, err = pages.decode(h.FilesSum)
	}
	return h, err
}

// importRecord reads the record of an earlier release. That is one JSON object, which may be the only item of an array.
func importRecord(record []byte) (recordHeader, error) {
	var old struct {
		recordHeader
		Files       jsonFiles
		RootsByFile bool // early builds bound a signed chunk's place in the whole dataset
		Raw         dataset.Raws
	}
	err := json.Unmarshal(bytes.Trim(record, "[]"), &old)
	old.Raw.Restore(old.Files)
	old.Spec.Files = dataset.ListOf([]dataset.File(old.Files))
	old.OldPlaces = !old.RootsByFile && old.Rule.Signed() && len(old.Files) > 1
	return old.recordHeader, err
}

// jsonFiles decodes a file at a time, as package json would take several times the memory.
type jsonFiles []dataset.File

func (j *jsonFiles) UnmarshalJSON(array []byte) error {
	files := dataset.NewCollector(bytes.Count(array, []byte(`{"Name":`)))
	decoder := json.NewDecoder(bytes.NewReader(array))
	_, err := decoder.Token()
	for err == nil && decoder.More() {
		var f dataset.File
		err = decoder.Decode(&f)
		files.Add(f)
	}
	*j = files.Files()
	return err
}
