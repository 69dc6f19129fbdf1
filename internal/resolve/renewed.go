package resolve

import (
	"context"
	"errors"
)

// ErrUnfitChecksums means that the operator's checksums are not those of the release that the vault has.
var ErrUnfitChecksums = errors.New("--checksums is for another release")

// unfitChecksums is an ErrUnfitChecksums that keeps its own words.
type unfitChecksums struct{ error }

func (e unfitChecksums) Unwrap() []error { return []error{e.error, ErrUnfitChecksums} }

// ManifestRenewed reports whether the operator's seal or checksums have been replaced since the job was found. It costs what Probe does.
func (r Resolved) ManifestRenewed(ctx context.Context) bool {
	m := r.manifests
	if m.HasSeal() {
		if now, _, err := m.statSeal(ctx); err == nil && (now.Size != r.sealFile.Size || now.Version != r.sealFile.Version) {
			return true
		}
	}
	if !m.hasChecksums() {
		return false
	}
	text, err := m.hashChecksums(ctx)
	return err == nil && text != r.listText
}
