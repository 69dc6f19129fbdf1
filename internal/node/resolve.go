package node

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"time"

	"mete/internal/dataset"
	"mete/internal/fleet"
	"mete/internal/job"
	"mete/internal/seal"
	"mete/internal/source"
	"mete/internal/store"
)

// Terms are the operator's side of a job. All peers must give the same.
type Terms struct {
	Declaration job.Declaration
	Rule        job.Rule // empty picks the cheapest that is sound
	ChunkSize   int
	Seed        string
	// Checksums are hashes known from elsewhere, by file name. A single file's name is "".
	Checksums map[string]dataset.Checksum
}

// A Listing is what the vault says of a dataset, without being billed.
type Listing struct {
	Files []dataset.File
	Seal  *dataset.File
}

// List asks the vault what it holds now, until it answers.
func List(ctx context.Context, src source.Source, t Terms, log *slog.Logger) (Listing, error) {
	var l Listing
	retrying := func(err error, wait time.Duration) {
		log.Warn("the vault did not answer", "err", err, "retry_in", wait)
	}
	err := source.Retry(ctx, retrying, func() (err error) {
		l.Files, err = src.List(ctx)
		return err
	})
	if err != nil {
		return l, err
	}
	if t.Rule == job.Seal || t.Rule == "" && t.Declaration.Byzantine {
		err = source.Retry(ctx, retrying, func() error {
			f, found, err := src.Seal(ctx)
			if found {
				l.Seal = &f
			}
			return err
		})
	}
	if err != nil {
		return l, err
	}
	return l, addChecksums(l.Files, t.Checksums)
}

func addChecksums(files []dataset.File, sums map[string]dataset.Checksum) error {
	used := 0
	for i := range files {
		f := &files[i]
		sum, ok := sums[f.Name]
		if !ok {
			continue
		}
		used++
		switch {
		case f.Checksum.Algorithm == sum.Algorithm && f.Checksum != sum:
			return fmt.Errorf("the checksum given for %q is not the one that the vault reports (%s); it may belong to another version", f.Name, f.Checksum.Sum)
		case !f.Checksum.Known():
			f.Checksum = sum
		}
	}
	if used == 0 && len(sums) > 0 {
		return errors.New("none of the checksums given is for a file of this dataset; --sha256 is for a single file, and names in --checksums are relative to the URL")
	}
	return nil
}

// A Resolved job is ready to run.
type Resolved struct {
	Job   *job.Job
	Why   string // the reason for its rule
	Reads int64  // chunks that it took to read the seal's trailer, and that no store has counted

	tab tab // keeps Reads across a kill
}

// Resolve turns a listing into a job. It reads the seal's trailer, unless an
// earlier run on the same output has.
func Resolve(ctx context.Context, src source.Source, l Listing, t Terms, roster *fleet.Roster, out string) (Resolved, error) {
	rule, why, err := job.Choose(t.Declaration, l.Files, l.Seal != nil, t.Rule)
	if err != nil {
		return Resolved{}, err
	}
	r := Resolved{Why: why}
	spec := job.Spec{Roster: roster.ID(), Peers: len(roster.Peers), Files: l.Files, ChunkSize: t.ChunkSize, Rule: rule, Declaration: t.Declaration, Seed: t.Seed}
	if rule == job.Seal {
		r.tab = tabOf(out)
		r.Reads = r.tab.count()
		header := knownSeal(out, l, t.ChunkSize)
		if header == nil {
			reader := source.Reader{Source: src, ChunkSize: t.ChunkSize,
				Charge: func(_ context.Context, chunks int) error {
					r.Reads += int64(chunks)
					return r.tab.charge(chunks)
				},
				Refund: func(chunks int) {
					r.Reads -= int64(chunks)
					r.tab.refund(chunks)
				}}
			header, err = seal.ReadHeader(l.Seal.Size, t.ChunkSize, l.Files, func(off int64, buf []byte) error {
				return reader.Read(ctx, *l.Seal, off, buf, nil)
			})
			if err != nil {
				return r, err
			}
		}
		table := *l.Seal
		table.Size, table.Checksum = header.TableSize, dataset.Checksum{}
		spec.Files, spec.PieceChunks, spec.SealPages = append(slices.Clone(l.Files), table), header.PieceChunks, header.Pages
	}
	r.Job, err = job.New(spec)
	return r, err
}

// OpenStore opens a job's store, and leaves there what Stored needs.
func OpenStore(out string, j *job.Job) (*store.Store, *store.Recovered, error) {
	meta, err := json.Marshal(j.Spec)
	if err != nil {
		return nil, nil, err
	}
	return store.Open(store.Options{Out: out, Job: j.ID, Layout: j.Layout, Meta: meta})
}

// Stored returns the last job that was opened for an output.
func Stored(out string) (j *job.Job, pieces []store.Piece, published bool, err error) {
	meta, pieces, published, err := store.Inspect(nil, out)
	if err != nil {
		return nil, nil, false, err
	}
	var spec job.Spec
	if err := json.Unmarshal(meta, &spec); err != nil {
		return nil, nil, false, fmt.Errorf("the record of the job beside %s is damaged: %w", out, err)
	}
	j, err = job.New(spec)
	return j, pieces, published, err
}

func knownSeal(out string, l Listing, chunkSize int) *seal.Header {
	j, _, _, err := Stored(out)
	if err != nil || j.Rule != job.Seal || j.ChunkSize != chunkSize {
		return nil
	}
	files, table := j.Files[:len(j.Files)-1], j.Files[len(j.Files)-1]
	if table.Version != l.Seal.Version || !slices.Equal(files, l.Files) {
		return nil
	}
	return &seal.Header{ChunkSize: chunkSize, PieceChunks: j.PieceChunks, TableSize: table.Size, Pages: j.SealPages}
}
