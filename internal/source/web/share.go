package web

import (
	"fmt"
	"slices"

	"mete/internal/source/backend"
	"mete/internal/source/rest"
)

// Scope is backend.Sharer.Scope.
func (s *Server) Scope() string {
	return fmt.Sprintf("%q %q %q %q %s", s.base.Scheme, s.base.Host, objectAt(&s.base), s.origin, s.options.Scope())
}

// portable reports whether the server has done nothing that it may do otherwise for another reader. Redirects may lead each to
// a mirror of its own. A server that refuses HEAD bills for each description, so no node may have another ask it.
func (s *Server) portable() bool {
	for range s.movedIndexes.Range {
		return false
	}
	return !s.metMirror.Load() && (!s.sawPlaintext.Load() || rest.Plaintext(&s.base)) && s.lastProbe.Load() == nil
}

// crowdsOf returns the folders of a walk that are nearly crowded, with the number of all their entries, wanted or not.
func (s *Server) crowdsOf(pages []backend.Page) (crowds []backend.Page) {
	for _, p := range pages {
		if entries := s.overwrites.crowdIn(p.Name); entries > 0 {
			crowds = append(crowds, backend.Page{Kind: backend.FolderPage, Name: p.Name, Entries: entries})
		}
	}
	return crowds
}

// Adopt is backend.Sharer.Adopt.
func (s *Server) Adopt(l backend.Listing) bool {
	if !s.portable() || l.PastCaches != s.caches.takesQuery.Load() {
		return false
	}
	folders := l.Pages
	if n := slices.IndexFunc(folders, func(p backend.Page) bool { return p.Kind != backend.FolderPage }); n >= 0 {
		folders = folders[:n:n]
	}
	for _, p := range slices.Concat(folders, l.Crowds) {
		s.overwrites.noteSize(p.Name, p.Entries)
	}
	for i := 0; i < len(folders) && l.PastCaches; i++ {
		s.caches.answered.add(s.at(folders[i].Name).Path)
	}
	s.memory.Swap(folders)
	return true
}
