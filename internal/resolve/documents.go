package resolve

import (
	"mete/internal/repo"
	"mete/internal/source"
)

// This file accounts for the vault's documents, which each node reads whole before a job: a repository's pointer, and a list of checksums.

// documents returns those that lie in the vault, and have been opened.
func (m *Manifests) documents() (billed []*source.Document) {
	if m == nil {
		return nil
	}
	if r, _, ok := repo.Of(m.Release); ok && r.Document() != nil {
		billed = append(billed, r.Document())
	}
	if list, ok := m.opened.Load(wholeURL(m.Checksums)); ok && m.inVault(m.Checksums) {
		billed = append(billed, list.(*source.Document))
	}
	return billed
}

// inVault reports whether the vault serves, and so bills, a manifest.
func (m *Manifests) inVault(location string) bool {
	return IsURL(location) && source.Host(location) == source.Host(m.Vault)
}

// Upkeep returns what each of the vault's documents costs, as the last look found them.
func (t Terms) Upkeep() (all []source.Upkeep) {
	for _, d := range t.Manifests.documents() {
		all = append(all, d.Upkeep())
	}
	return all
}
