package depot

import (
	"bytes"
	"encoding/json"
	"slices"

	"mete/internal/dataset"
	"mete/internal/job"
	"mete/internal/spool"
)

// A job's record is recordMagic, then a recordHeader as one line of JSON, and then the files as a spool stream.
const recordMagic = "mete job 2\n"

// A recordHeader is all of a record but the files.
type recordHeader struct {
	job.Spec
	Host      string // where the vault was last reached; earlier releases did not say
	FileCount int
}

func encodeRecord(spec job.Spec, host string) ([]byte, error) {
	files, record := spec.Files, bytes.NewBufferString(recordMagic)
	spec.Files = nil
	if err := json.NewEncoder(record).Encode(recordHeader{spec, host, len(files)}); err != nil {
		return nil, err
	}
	err := spool.Write(record, (*dataset.File).Fields, slices.Values(files))
	return record.Bytes(), err
}

// decodeRecord returns the header with its files. Those may be another job's too, and must not be changed.
func decodeRecord(record []byte) (h recordHeader, err error) {
	body, current := bytes.CutPrefix(record, []byte(recordMagic))
	if !current {
		return importRecord(record)
	}
	header, stream, _ := bytes.Cut(body, []byte("\n"))
	if err := json.Unmarshal(header, &h); err != nil {
		return h, err
	} else if h.FileCount < 0 || h.FileCount > 2*dataset.MaxEntries {
		return h, spool.ErrDamaged
	}
	files := dataset.NewReadOnlyCollector(h.FileCount)
	err = spool.Read(bytes.NewReader(stream), (*dataset.File).Fields, func(f dataset.File) error { files.Add(f); return nil })
	if h.Files = files.Files(); err == nil && len(h.Files) != h.FileCount {
		err = spool.ErrDamaged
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
