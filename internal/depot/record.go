package depot

import (
	"errors"
	"fmt"
	"path/filepath"

	"mete/internal/background"
	"mete/internal/dataset"
	"mete/internal/disk"
	"mete/internal/job"
	"mete/internal/readback"
	"mete/internal/state"
	"mete/internal/store"
	"mete/internal/tripwire"
)

// ErrBadRecord means that the record of a job was read whole, but makes no sense to this build.
var ErrBadRecord = errors.New("damaged, or from a later release")

// OpenStore opens a job's store, and leaves there what Stored needs.
func OpenStore(out string, j *job.Job, p Policy) (*store.Store, *store.Recovered, error) {
	return OpenStoreOn(nil, out, j, p)
}

// OpenStoreOn is OpenStore on a given file system. A nil one is the real one.
func OpenStoreOn(disk disk.FS, out string, j *job.Job, p Policy) (*store.Store, *store.Recovered, error) {
	meta, err := encodeHeader(j.Spec, p.Host)
	if err != nil {
		return nil, nil, err
	}
	s, r, err := store.Open(store.Options{FS: disk, Out: out, Job: StoreID(j), Layout: j.Layout, Meta: meta, MetaPages: filePages(j.Files), Policy: p.Output, AliasFrom: aliasFrom(out),
		Unchanged: func() bool { return standsAlike(out, j) }})
	if err == nil {
		spareCutPacks(j, s, r)
	}
	return s, r, err
}

// A Past is what is on record of the last job that was opened for an output.
type Past struct {
	store.Past
	Job  *job.Job
	Host string
	// HasFacts is false for the job of an earlier release.
	HasFacts bool
}

// Stored is ReadPast, in part.
func Stored(out string) (j *job.Job, pieces []store.Piece, published bool, err error) {
	p, err := ReadPast(out)
	return p.Job, p.Pieces, p.Published, err
}

// ReadPast reads an output's record.
func ReadPast(out string) (Past, error) {
	var files encodedFiles
	past, err := store.ReadPastPages(nil, out, &files)
	if err != nil {
		return Past{}, err
	}
	spec, err := decodeRecord(past.Meta, files)
	if past.Meta = nil; err != nil {
		return Past{}, fmt.Errorf("the record of the job beside %s is %w: %v", out, ErrBadRecord, err)
	}
	background.MakeRoom(spec.Files.Len() * 32) // for the layout, and what is derived from the journal
	j, err := job.New(spec.Spec)
	if err != nil {
		return Past{}, fmt.Errorf("the record of the job beside %s is %w: %v", out, ErrBadRecord, err)
	}
	dataset.Share(j.Layout)
	return Past{past, j, spec.Host, spec.hasFacts}, nil
}

// aliasFrom has the store keep its own writes from the watches on large files.
func aliasFrom(out string) int64 {
	if tripwire.CanWatch(state.Dir(out)) || tripwire.CanWatch(filepath.Dir(out)) { // a new job has no state folder yet
		return readback.LargeFile
	}
	return 0
}
