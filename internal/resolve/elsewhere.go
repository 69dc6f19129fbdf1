package resolve

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"os"

	"mete/internal/dataset"
	"mete/internal/seal"
	"mete/internal/source"
)

// A sealedVault is a vault whose seal is the one that the operator has named, wherever that lies.
type sealedVault struct {
	source.Source
	manifests *Manifests
}

// withSeal returns the vault as it is to be seen under these manifests.
func (m *Manifests) withSeal(vault source.Source) source.Source {
	if !m.HasSeal() || m.Release != nil {
		return vault
	}
	return sealedVault{vault, m}
}

func (v sealedVault) With(o source.StatOptions) source.Source {
	return sealedVault{v.Source.With(o), v.manifests}
}

func (v sealedVault) Seal(ctx context.Context) (dataset.File, bool, error) {
	return v.manifests.statSeal(ctx, v.manifests.statCurrent)
}

func (v sealedVault) Open(ctx context.Context, f dataset.File, off, n int64) (*source.Answer, error) {
	if f.Seal {
		return v.manifests.openSeal(ctx, f, off, n)
	}
	return v.Source.Open(ctx, f, off, n)
}

// sealIsBilled reports whether the seal lies in the vault.
func (m *Manifests) sealIsBilled() bool {
	return !m.HasSeal() || m.Release != nil || IsURL(m.Seal) && source.Host(m.Seal) == source.Host(m.Vault)
}

// statSeal describes the named seal. One that is absent is an error. Its Object is empty unless it is read by ranges.
// stat is statCurrent, or statRanged where a cache's answer will do.
func (m *Manifests) statSeal(ctx context.Context, stat func(context.Context) (dataset.File, error)) (f dataset.File, found bool, err error) {
	if m.Release != nil {
		return m.Release.Seal(ctx)
	}
	if f, err = stat(ctx); errors.Is(err, source.ErrUnsupported) || source.Denied(err) { // a URL may be signed for GET alone
		var whole wholeSeal
		if whole, err = m.openWhole(ctx); err == nil {
			f = dataset.File{Size: whole.Size(), Version: whole.version}
			whole.Close()
		}
	}
	if err != nil {
		return dataset.File{}, false, fmt.Errorf("--seal: %w", err)
	}
	return dataset.File{Name: seal.TreeName, Seal: true, Size: f.Size, Object: f.Object, Version: f.Version, Dated: f.Dated, Written: f.Written}, true, nil
}

func (m *Manifests) ranged(ctx context.Context) (source.Source, error) {
	return openOnce(m, rangedURL(m.Seal), func() (source.Source, error) {
		src, err := source.New(ctx, m.Seal, m.Access.For(m.Vault, m.Seal))
		return src, local(err)
	})
}

// statRanged fails with source.ErrUnsupported if the seal is a local file, or its server has no ETags.
func (m *Manifests) statRanged(ctx context.Context) (dataset.File, error) {
	if !IsURL(m.Seal) {
		return dataset.File{}, source.ErrUnsupported
	}
	src, err := m.ranged(ctx)
	if err != nil {
		return dataset.File{}, err
	}
	f, err := src.Stat(ctx, "")
	if err == nil && !source.HasETag(f) {
		err = source.ErrUnsupported
	}
	return f, err
}

// statCurrent is statRanged, but also fails with source.ErrUnsupported if a cache has another version. That cache
// would answer for the ranges too, so the seal must be fetched whole.
func (m *Manifests) statCurrent(ctx context.Context) (dataset.File, error) {
	f, err := m.statRanged(ctx)
	if err != nil {
		return f, err
	}
	src, _ := m.ranged(ctx) // which statRanged has opened
	if !source.MayBeCached(src) {
		return f, nil
	}
	now, err := statNext(ctx, src.With(source.StatOptions{PastCaches: true}), "")
	if err == nil && !now.Same(f) {
		m.forget(m.Seal)
		err = source.ErrUnsupported
	}
	return f, err
}

func (m *Manifests) openSeal(ctx context.Context, f dataset.File, off, n int64) (*source.Answer, error) {
	if f.Object != "" {
		src, err := m.ranged(ctx)
		if err != nil {
			return nil, err
		}
		f.Name, f.Seal = "", false // to that source, it is the data
		body, err := src.Open(ctx, f, off, n)
		if errors.Is(err, source.ErrUnsupported) {
			return m.openUnranged(ctx, src, f, off, n)
		}
		return body, err
	}
	whole, err := m.openWhole(ctx)
	if errors.Is(err, os.ErrNotExist) {
		return nil, errSealReplaced
	} else if err != nil {
		return nil, fmt.Errorf("--seal: %w", err)
	} else if whole.version != f.Version {
		whole.Close()
		return nil, errSealReplaced
	}
	whole.SectionReader = io.NewSectionReader(whole.SectionReader, off, n)
	return source.Local(whole), nil
}

// openUnranged reads part of a seal whose server gives ETags, but has ignored a range.
func (m *Manifests) openUnranged(ctx context.Context, src source.Source, f dataset.File, off, n int64) (*source.Answer, error) {
	b, err := m.fetchSeal(ctx)
	if err != nil {
		return nil, fmt.Errorf("--seal: %w", err)
	}
	if now, err := statNext(ctx, src, ""); err != nil {
		return nil, fmt.Errorf("--seal: %w", err)
	} else if now.Version != f.Version || int64(len(b)) < off+n {
		return nil, errSealReplaced
	}
	return source.Local(io.NopCloser(bytes.NewReader(b[off:][:n]))), nil
}

var errSealReplaced = fmt.Errorf("%w: --seal has been replaced; run again to sync the new version", source.ErrChanged)

// A wholeSeal is one that is on this machine's disk, or has been fetched into memory.
type wholeSeal struct {
	*io.SectionReader
	io.Closer
	version string
}

func (m *Manifests) openWhole(ctx context.Context) (s wholeSeal, err error) {
	if IsURL(m.Seal) {
		b, err := m.fetchSeal(ctx)
		if err != nil {
			return s, err
		}
		s.SectionReader, s.Closer = io.NewSectionReader(bytes.NewReader(b), 0, int64(len(b))), io.NopCloser(nil)
	} else {
		info, err := os.Stat(m.Seal) // first, as to open a pipe would block
		if err == nil && !info.Mode().IsRegular() {
			err = fmt.Errorf("%s is no plain file", m.Seal)
		}
		if err != nil {
			return s, local(err)
		}
		file, err := os.Open(m.Seal)
		if err != nil {
			return s, local(err)
		}
		size, _ := file.Seek(0, io.SeekEnd) // which a plain file allows
		s.SectionReader, s.Closer = io.NewSectionReader(file, 0, size), file
	}
	if s.version, err = seal.Stamp(s, s.Size()); err != nil {
		s.Close()
	}
	return s, local(err)
}

// A jobVault reads a job's files from where its listing found them.
type jobVault struct {
	source.Source
	sealFile dataset.File
	unpinned bool // the files' versions come from a seal, and may not be this vault's
}

func (v jobVault) Open(ctx context.Context, f dataset.File, off, n int64) (*source.Answer, error) {
	if f.Seal {
		f = v.sealFile
	} else if v.unpinned {
		f.Version = ""
	}
	body, err := v.Source.Open(ctx, f, off, n)
	if !f.Seal && errors.Is(err, source.ErrChanged) {
		err = fmt.Errorf("the vault does not serve what the seal names, so an upload is under way, or the seal or a cache is stale: %w", err)
	}
	return body, err
}

// Reading returns the source through which the job's files, and its seal's table, are to be read from a vault.
func (r Resolved) Reading(vault source.Source) source.Source {
	if r.bypass != "" {
		vault = bypassVault{vault, r.bypass}
	}
	if r.Job.PartSize != 0 {
		return partsVault{vault, r.partsTable}
	}
	if !r.unpinned && !r.manifests.HasSeal() || len(r.Job.SealPages) == 0 {
		return vault
	}
	return jobVault{r.manifests.withSeal(vault), r.sealFile, r.unpinned}
}
