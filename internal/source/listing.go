package source

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"path"
	"slices"
	"strings"

	"golang.org/x/sync/errgroup"

	"mete/internal/dataset"
	"mete/internal/seal"
)

// Bounds on a listing, which also end one that loops.
const (
	maxEntries      = 1 << 20
	maxListingBytes = 128 << 20
	maxPathBytes    = 2048
	maxNameBytes    = 255
)

var errTooLarge = fmt.Errorf("%w: the listing has over %d entries or %d MiB; sync it as several jobs", ErrUnsupported, maxEntries, maxListingBytes>>20)

// A listing gathers a tree's files, and refuses any that could not be written
// safely below the output folder.
type listing struct {
	files   []dataset.File
	entries int
	bytes   int
}

// admit checks the name of a file or folder, and counts it against the bounds.
func (l *listing) admit(name string) error {
	l.entries++
	l.bytes += len(name)
	if l.entries > maxEntries || l.bytes > maxListingBytes {
		return errTooLarge
	}
	if !fs.ValidPath(name) || name == "." || strings.ContainsRune(name, 0) || len(name) > maxPathBytes {
		return unsafeName(name)
	}
	for part := range strings.SplitSeq(name, "/") {
		if len(part) > maxNameBytes {
			return unsafeName(name)
		}
	}
	return nil
}

func unsafeName(name string) error {
	return fmt.Errorf("%w: it lists %.300q, which is not a usable path inside the output folder; rename it", ErrUnsupported, name)
}

func (l *listing) add(f dataset.File) error {
	if f.Name == seal.TreeName {
		return nil
	}
	if f.Size < 0 {
		return fmt.Errorf("%w: it lists %.300q with a negative size", ErrUnsupported, f.Name)
	}
	l.bytes += len(f.Version)
	l.files = append(l.files, f)
	return l.admit(f.Name)
}

// finish returns the files in order of name.
func (l *listing) finish() ([]dataset.File, error) {
	byName := func(f dataset.File, name string) int { return strings.Compare(f.Name, name) }
	slices.SortFunc(l.files, func(a, b dataset.File) int { return byName(a, b.Name) })
	for i, f := range l.files {
		if i > 0 && l.files[i-1].Name == f.Name {
			return nil, fmt.Errorf("%w: it lists %q twice", ErrUnsupported, f.Name)
		}
		for dir := path.Dir(f.Name); dir != "."; dir = path.Dir(dir) {
			if _, clash := slices.BinarySearchFunc(l.files, dir, byName); clash {
				return nil, fmt.Errorf("%w: %q is both a file and a folder; rename one", ErrUnsupported, dir)
			}
		}
	}
	return l.files, nil
}

// headEach replaces each wanted file with what head says of it, a few at a time.
func headEach(ctx context.Context, files []dataset.File, wanted func(dataset.File) bool, head func(context.Context, dataset.File) (dataset.File, error)) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(keptConnections)
	for i, f := range files {
		if !wanted(f) {
			continue
		}
		group.Go(func() error {
			return persist(ctx, func() (err error) {
				files[i], err = head(ctx, f)
				return err
			})
		})
	}
	return group.Wait()
}

// A tree takes many requests. If one refusal sent the listing back to its start,
// a busy vault could never be listed.
const triesPerRequest = 8

// persist makes one of the later requests of a listing, trying a few times.
func persist(ctx context.Context, request func() error) error {
	for failures := 0; ctx.Err() == nil; failures++ {
		err := request()
		if errors.Is(err, ErrNotFound) { // %v, as listing again will help
			return fmt.Errorf("the tree changed while it was being listed: %v", err)
		}
		if err == nil || Fatal(err) || failures+1 == triesPerRequest {
			return err
		}
		pause(ctx, nil, err, failures)
	}
	return ctx.Err()
}
