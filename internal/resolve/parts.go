package resolve

import (
	"bytes"
	"context"
	"io"
	"slices"

	"mete/internal/dataset"
	"mete/internal/job"
	"mete/internal/source"
)

// S3 has no SHA-256 of an object that was uploaded in parts, but may have one of each part, and a hash of those.
// This file makes the latter the file's trusted checksum, and gathers the former into a table that can serve as a seal.

// needsParts reports whether hashes of parts could change the job's rule, or spare it a refusal.
func (t Terms) needsParts() bool {
	if t.SkipWeakChecksums || t.Rule == job.Quorum || t.Rule == job.Direct {
		return false
	}
	return t.Declaration.Byzantine || t.FaultsUnsaid || t.Rule == job.Seal
}

// askParts makes sure of each SHA-256 that the vault has taken over a file's parts, and sets Parts if those cover every file.
func (l *Listing) askParts(ctx context.Context, vault source.Source, t Terms) error {
	if !t.needsParts() || l.Seal != nil && t.usesSeal() || vault.Traits().Uploads == nil {
		return nil
	}
	files := l.Files.Slice()
	var uploads map[string]source.Upload
	if err := source.Retry(ctx, source.OnRetry(ctx), func() (err error) {
		uploads, err = vault.Traits().Uploads(ctx, files)
		return err
	}); err != nil || len(uploads) == 0 {
		return err
	}
	for n, f := range files {
		if u, ok := uploads[f.Name]; ok {
			files[n].Checksum = dataset.NewChecksum(dataset.SHA256OfParts, f.Checksum.Sum()).WithParts(u.Sizes)
			if l.Heads += u.Requests; u.Advice != "" && !slices.Contains(l.Warnings, u.Advice) {
				l.Warnings = append(l.Warnings, u.Advice)
			}
		}
	}
	l.Files, l.Parts = dataset.ListOf(files), partsOf(files, uploads)
	return nil
}

// partsOf returns the zero value unless every byte is in a part that has a hash, and all files were cut alike.
func partsOf(files []dataset.File, uploads map[string]source.Upload) (p job.Parts) {
	for _, f := range files {
		if sizes := f.Checksum.PartSizes(); len(sizes) > 0 {
			p.Size = max(p.Size, int(sizes[0]))
		}
	}
	for _, f := range files {
		sizes, onePart := f.Checksum.PartSizes(), min(f.Size, int64(p.Size))
		switch whole, hashed := f.Checksum.SHA256(); {
		case f.Size == 0:
		case hashed && f.Size == onePart:
			p.Table = append(p.Table, whole[:]...)
		case uploads[f.Name].Hashes != nil && slices.Equal(sizes, []int64{onePart}):
			p.Table = append(p.Table, uploads[f.Name].Hashes...)
		default:
			return job.Parts{}
		}
	}
	return p
}

// A partsVault serves the table of a job that is sealed by parts, which no object in the vault holds.
type partsVault struct {
	source.Source
	table []byte
}

func (v partsVault) Open(ctx context.Context, f dataset.File, off, n int64) (*source.Answer, error) {
	if f.Seal {
		return source.Local(io.NopCloser(bytes.NewReader(v.table[off:][:n]))), nil
	}
	return v.Source.Open(ctx, f, off, n)
}
