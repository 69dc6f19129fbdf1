package depot

import (
	"bytes"
	"encoding/binary"
	"encoding/json"
	"slices"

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
	h.Files = nil
	text, err := json.Marshal(h)
	return append([]byte(recordMagic), text...), err
}

const filesPerPage = 2048

// filePages are the state.Pages of a record.
type filePages []dataset.File

func (p filePages) Pages() int { return len(p)/filesPerPage + 1 }

func (p filePages) EncodedPage(n int) []byte {
	page := bytes.NewBuffer(binary.AppendUvarint(nil, uint64(len(p))))
	_ = spool.Write(page, (*dataset.File).Fields, slices.Values(p[n*filesPerPage:min((n+1)*filesPerPage, len(p))])) // memory takes every write
	return page.Bytes()
}

// encodedFiles are filePages as they were read.
type encodedFiles [][]byte

func (e *encodedFiles) AppendPage(encoded []byte) { *e = append(*e, bytes.Clone(encoded)) }

// count returns the number of files, unless a page is missing.
func (e encodedFiles) count() (int, error) {
	if len(e) > 0 {
		if count, _ := binary.Uvarint(e[0]); count/filesPerPage+1 == uint64(len(e)) && count <= dataset.MaxEntries+1 {
			return int(count), nil
		}
	}
	return 0, spool.ErrDamaged
}

// decode returns the files, if they have this sum. If the process has such a list already, that is the result, and no page is decoded.
func (e encodedFiles) decode(sum xxh3.Uint128) ([]dataset.File, error) {
	count, err := e.count()
	if err != nil {
		return nil, err
	}
	for _, files := range dataset.Shared() {
		if len(files) == count && dataset.QuickSum(files) == sum {
			return files, nil
		}
	}
	list := dataset.NewList(count)[:count]
	err = e.eachPage(func(p *decodedPage) {
		if p.collector == nil {
			p.collector = dataset.NewCollector(count)
		}
		for i := range p.files {
			p.collector.Compact(&p.files[i])
		}
		copy(list[p.first:], p.files)
	})
	if err != nil || dataset.QuickSum(list) != sum {
		return nil, spool.ErrDamaged
	}
	return list, nil
}

// A decodedPage is used again for later pages.
type decodedPage struct {
	first     int // its place in the list
	files     []dataset.File
	collector *dataset.Collector
	err       error
}

// eachPage calls visit for each page, from several goroutines, until it sets a page's err.
func (e encodedFiles) eachPage(visit func(*decodedPage)) error {
	decode := func(n int, p decodedPage) decodedPage {
		page := bytes.NewReader(e[n])
		_, _ = binary.ReadUvarint(page) // the count, which the first page has given
		p.first, p.files = n*filesPerPage, p.files[:0]
		p.err = spool.Read(page, (*dataset.File).Fields, func(f dataset.File) error {
			if p.files = append(p.files, f); len(p.files) > filesPerPage {
				return spool.ErrDamaged
			}
			return nil
		})
		if p.err == nil {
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
	old.Spec.Files = old.Files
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
