package depot

import (
	"bytes"
	"encoding/binary"
	"encoding/json"
	"slices"

	"github.com/zeebo/xxh3"

	"mete/internal/dataset"
	"mete/internal/job"
	"mete/internal/spool"
)

// A job's record is a state table. Its head is recordMagic and a recordHeader in JSON. Each of its pages
// is the number of the job's files, as a uvarint, and then the next of them as a spool stream.
const recordMagic = "mete job 3\n"

// A recordHeader is all of a record but the files.
type recordHeader struct {
	job.Spec
	Host     string       // where the vault was last reached; earlier releases did not say
	FilesSum xxh3.Uint128 // of all their fields
}

func encodeHeader(spec job.Spec, host string) ([]byte, error) {
	h := recordHeader{spec, host, sumOfFiles(spec.Files)}
	h.Files = nil
	text, err := json.Marshal(h)
	return append([]byte(recordMagic), text...), err
}

func sumOfFiles(files []dataset.File) xxh3.Uint128 {
	var c spool.Coder
	sum := xxh3.New()
	for _, f := range files {
		f.Fields(&c)
		sum.Write(c.Take())
	}
	return sum.Sum128()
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

// pagesAhead is how many pages a fileReader decodes at once.
const pagesAhead = 4

// A fileReader decodes filePages, several at a time. The header's FilesSum shows whether it got them all.
type fileReader struct {
	files    *dataset.Collector
	decoding []chan []dataset.File // in order
}

func (r *fileReader) AppendPage(encoded []byte) {
	page := bytes.NewReader(bytes.Clone(encoded))
	if count, _ := binary.ReadUvarint(page); r.files == nil {
		r.files = dataset.NewReadOnlyCollector(int(min(count, dataset.MaxEntries)))
	}
	var files []dataset.File
	if len(r.decoding) == pagesAhead {
		files = r.collectPage()[:0]
	}
	decoded := make(chan []dataset.File, 1)
	r.decoding = append(r.decoding, decoded)
	go func() {
		_ = spool.Read(page, (*dataset.File).Fields, func(f dataset.File) error { files = append(files, f); return nil })
		decoded <- files
	}()
}

// collectPage waits for the oldest page, and returns its memory for reuse.
func (r *fileReader) collectPage() []dataset.File {
	page := <-r.decoding[0]
	r.decoding = r.decoding[1:]
	for _, f := range page {
		r.files.Add(f)
	}
	return page
}

// decodeHeader reports whether a record is in this release's format, and if so returns all of it but the files.
func decodeHeader(head []byte) (h recordHeader, current bool, err error) {
	text, current := bytes.CutPrefix(head, []byte(recordMagic))
	if current {
		err = json.Unmarshal(text, &h)
	}
	return h, current, err
}

// decodeRecord returns the header with its files. Those may be another job's too, and must not be changed.
func decodeRecord(head []byte, pages *fileReader) (recordHeader, error) {
	for len(pages.decoding) > 0 {
		pages.collectPage()
	}
	h, current, err := decodeHeader(head)
	if !current {
		return importRecord(head)
	} else if err != nil {
		return h, err
	} else if pages.files == nil || sumOfFiles(pages.files.Files()) != h.FilesSum {
		return h, spool.ErrDamaged
	}
	h.Files = pages.files.Files()
	return h, nil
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
