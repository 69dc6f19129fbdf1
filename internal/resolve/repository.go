package resolve

import (
	"context"
	"fmt"

	"mete/internal/dataset"
	"mete/internal/repo"
	"mete/internal/source"
)

// ForRelease returns the terms for a release of a repository, as package repo serves it. That source must also be the job's vault.
// The release is then resolved and read like any other whose seal the operator has named.
func (t Terms) ForRelease(release source.Source) Terms {
	m := &Manifests{Release: release}
	if was := t.Manifests; was != nil {
		m.Checksums, m.Piped, m.Vault, m.Access = was.Checksums, was.Piped, was.Vault, was.Access
	}
	t.Manifests = m
	return t
}

// errRepository refuses to copy a repository's own objects, which are of no use to whoever expected the data.
var errRepository = final{fmt.Errorf("this URL is a repository of releases, as it has %s; add --release current, or --release NAME", repo.PointerName)}

// checkNoRepository takes the outcome of a listing. It costs a request only if the vault gave no listing.
func checkNoRepository(ctx context.Context, vault source.Source, listed []dataset.File, unlistable bool) error {
	if _, found := dataset.Find(listed, repo.PointerName); found {
		return errRepository
	} else if !unlistable || !vault.Traits().Tree {
		return nil
	} else if _, err := (repo.Reader{Vault: vault}).Pointer(ctx); err == nil {
		return errRepository
	}
	return nil
}
