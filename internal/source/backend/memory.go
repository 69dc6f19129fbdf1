package backend

import (
	"context"
	"slices"
	"sync"

	"mete/internal/dataset"
)

// StatEach replaces each wanted file with what head says of it, many at a time.
func StatEach(ctx context.Context, files []dataset.File, wanted func(dataset.File) bool, head func(context.Context, dataset.File) (dataset.File, error)) error {
	return AskEach(ctx, len(files), func(n int) bool { return files[n].Mode.IsRegular() && wanted(files[n]) }, func(ctx context.Context, n int) error {
		found, err := head(ctx, files[n])
		if err == nil {
			files[n] = found
		}
		return err
	})
}

// AskEach makes a request for each wanted number below count, many at a time, and repeats each as Persist does.
func AskEach(ctx context.Context, count int, wanted func(n int) bool, ask func(ctx context.Context, n int) error) error {
	group, ctx := NewGroup(ctx)
	return group.Run(func(yield func(Task) bool) {
		for n := range count {
			if wanted(n) && !yield(func() error { return Persist(ctx, func() error { return ask(ctx, n) }) }) {
				return
			}
		}
	})
}

// A Memory keeps what a source learnt from its last listing, to spare the next some requests.
type Memory struct {
	mu    sync.Mutex
	pages []Page
	// heads are answers that hold for as long as a file's entry in the listing does, by its hash.
	heads map[dataset.Hash]dataset.File
	// doubts are of the listings since the last that succeeded.
	doubts doubts
	// folderDoubts are of each folder since it was last listed.
	folderDoubts doubts
}

// Describe completes the files that have an entry, by head unless it remembers the answer.
// lasting says which answers to keep, which it does even if another fails. It reports whether it asked anything.
func (m *Memory) Describe(ctx context.Context, files []dataset.File, entries map[string]dataset.Hash,
	head func(context.Context, dataset.File) (dataset.File, error), lasting func(dataset.File) bool,
) (asked bool, err error) {
	heads, unknown := map[dataset.Hash]dataset.File{}, map[string]bool{}
	m.mu.Lock()
	for i, f := range files {
		if entry, wanted := entries[f.Name]; wanted {
			if known, ok := m.heads[entry]; ok {
				files[i], heads[entry] = known, known
			} else {
				unknown[f.Name] = true
			}
		}
	}
	m.heads = heads
	m.mu.Unlock()
	err = StatEach(ctx, files, func(f dataset.File) bool { return unknown[f.Name] }, func(ctx context.Context, f dataset.File) (dataset.File, error) {
		found, err := head(ctx, f)
		if found.Mode = f.Mode; err != nil {
			return f, Unserved(f.Name, err)
		}
		if lasting(found) {
			m.mu.Lock()
			defer m.mu.Unlock()
			heads[entries[f.Name]] = found
		}
		return found, nil
	})
	return len(unknown) > 0, err
}

// ForgetHeads has the next Describe ask about every file.
func (m *Memory) ForgetHeads() {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.heads = nil
}

// Swap notes the pages of a new listing, and reports whether the last had the same.
func (m *Memory) Swap(pages []Page) (same bool) {
	m.mu.Lock()
	defer m.mu.Unlock()
	same, m.pages = slices.Equal(m.pages, pages), pages
	return same
}

// Last returns the pages of the last listing.
func (m *Memory) Last() []Page {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.pages
}
