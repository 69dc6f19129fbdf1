// Package publish changes a repository: it publishes a release, moves the pointer, and forgets a release.
// Package repo has the format, and docs/design/sources.md says why these steps are safe.
//
// Every change takes effect by one conditional write of the pointer, and no command holds a lock or goes by a clock.
// Two rules keep a deletion away from any listed release, however late it arrives:
//
//  1. A release is entered in the list, as unfinished, before its data is uploaded. It is entered only in the epoch in which it was planned.
//  2. Objects are deleted only by a command that listed them and then began a new epoch, and only if that same write left them
//     unnamed by any release or catalog. New objects have the new epoch in their keys, so a doomed key is never wanted again.
//
// Nothing is listed or deleted on the word of a write's answer, which may be a proxy's. A later read or listing must show the write.
//
// The files of the package:
//
//	repository.go  reads the state, and changes it; read.go tells a damaged object from a store that fails, and lists.go orders the lists
//	probe.go       tests the store's conditional writes
//	publish.go     the steps of a publish; survey.go reads the folder, layout.go places its files, and upload.go writes them
//	earlier.go     what a publish takes from the last release, or from the one that it repairs
//	damage.go      reads objects back, for --rehash
//	changes.go     what a publish would change, for --dry-run
//	point.go       moves the pointer
//	forget.go      forgets a release, and deletes what is unused; room.go lets that work on a full disk
//	index.go, catalog.go  two kinds of object that nodes never read
package publish

import (
	"bytes"
	"cmp"
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"time"

	"mete/internal/backoff"
	"mete/internal/disk"
	"mete/internal/repo"
	"mete/internal/repo/storage"
	"mete/internal/source/backend"
)

// A Repository is the publisher's view of one.
type Repository struct {
	Store storage.Store
	Log   *slog.Logger
	// Memo, if not empty, is a file on this machine in which a publish keeps the hashes that the next one need not work out again.
	Memo string
	// Progress shows how far the command has come.
	Progress Progress
	// Now is the publisher's clock. It gives times and serials, and decides nothing.
	Now func() time.Time
}

const (
	// tries is how often a step is taken while a store that answers does not give it effect. An outage is waited out for as long as it lasts.
	tries                = 10
	firstPause, maxPause = 20 * time.Millisecond, 15 * time.Second
	// atOnce is how many objects are read, written or deleted together.
	atOnce = 16
)

// A state is the pointer and its list, as they stood at one moment.
type state struct {
	repo.Pointer
	list     repo.List
	version  string // of the pointer; empty if the repository has yet to be made
	length   int    // of the pointer, in bytes
	readOnly error  // why this mete must not change it
}

// warning has each request that the store repeats under a context logged.
func (r *Repository) warning(ctx context.Context) context.Context {
	return backend.WithOnRetry(ctx, func(err error, wait time.Duration) {
		r.Log.Warn("the store failed; trying again", "err", err, "retry_in", wait.Round(time.Millisecond))
	})
}

func pause(ctx context.Context, failures int) error {
	return backoff.Sleep(ctx, backoff.Jitter(backoff.Doubled(firstPause, maxPause, failures)))
}

// errOvertaken means that another command has changed the repository, so that this one must look at it again.
var errOvertaken = errors.New("another command has changed the repository")

// createObject calls create again while the store says that the upload must start again. A key that is taken is no error, as it stands for these bytes.
func createObject(ctx context.Context, create func() error) error {
	for failures := 0; ; failures++ {
		if err := create(); errors.Is(err, storage.ErrCondition) {
			return nil
		} else if !errors.Is(err, storage.ErrStartAgain) || failures == tries-1 {
			return err
		} else if err := pause(ctx, failures); err != nil {
			return err
		}
	}
}

// writeMeta writes an object that is in memory.
func (r *Repository) writeMeta(ctx context.Context, key repo.Key, b []byte) error {
	return createObject(ctx, func() error { return r.Store.Create(ctx, string(key), int64(len(b)), bytes.NewReader(b)) })
}

// load reads the state. Its error is repo.ErrNoRepository if there is no pointer.
func (r *Repository) load(ctx context.Context) (*state, error) {
	s, err := r.readPointer(ctx)
	if err != nil {
		return nil, err
	}
	return r.withList(ctx, s)
}

// withList gives a state that has only its pointer its list too. It returns a later state if that list has been replaced.
func (r *Repository) withList(ctx context.Context, s *state) (*state, error) {
	if s.List == "" {
		return s, nil
	}
	b, err := r.readMeta(ctx, s, s.List)
	if err == errOvertaken {
		return r.load(ctx)
	} else if errors.Is(err, repo.ErrDamaged) {
		return nil, fmt.Errorf("%w; %s", err, repo.RestoreAdvice)
	} else if err != nil {
		return nil, err
	}
	list, err := repo.ParseList(s.List, b)
	if err != nil {
		return nil, err
	}
	s.list, s.readOnly = *list, cmp.Or(s.readOnly, repo.CheckWritable[repo.List](b))
	return s, nil
}

// loadOrEmpty is load, but returns the state of a new repository if the store is empty.
func (r *Repository) loadOrEmpty(ctx context.Context) (*state, error) {
	s, err := r.load(ctx)
	if !errors.Is(err, repo.ErrNoRepository) {
		return s, err
	}
	var notEmpty error
	err = r.Store.List(ctx, func(o storage.Object) error {
		if repo.Key(o.Key).Valid() {
			notEmpty = fmt.Errorf("%w: it has objects, but no %s; %s", repo.ErrDamaged, repo.PointerName, repo.RestoreAdvice)
		} else if of := cmp.Or(o.TempOf, o.Key); o.Key == repo.PointerName || of != probeName && of != reserveName && of != repo.PointerName {
			notEmpty = fmt.Errorf("the URL is neither empty nor a repository: it has %.200q, and no %s; publish to a new folder or prefix", o.Key, repo.PointerName)
		}
		return notEmpty
	})
	if notEmpty == nil {
		return &state{Pointer: repo.Pointer{Format: repo.Format, Epoch: repo.NewEpoch()}}, err
	} else if s, err = r.load(ctx); errors.Is(err, repo.ErrNoRepository) { // another publisher may have made it meanwhile
		return nil, notEmpty
	}
	return s, err
}

// create makes the repository of an empty state, unless another publisher has. The pointer comes before any other object.
func (r *Repository) create(ctx context.Context, s *state) error {
	_, _, err := r.commit(ctx, s, nil)
	return err
}

// encode cannot fail, as it is given only plain values.
func encode(value any) []byte {
	b, _ := json.MarshalIndent(value, "", " ")
	return append(b, '\n')
}

// encodePointer pads the next pointer so that any 16 in a row differ in length. A web server's
// ETag, and rsync's test for a change, may otherwise be the same for two moves within one second.
func (s *state) encodePointer() []byte {
	const lengths = 16
	b := encode(s.Pointer)
	for (len(b)+1-s.length)%lengths != 0 { // so most writes shrink it, which suits a full disk
		b = slices.Insert(b, len(b)-1, ' ')
	}
	return b
}

// change applies edit to the state, and makes that the repository's by one conditional write. If another command comes first, it
// calls edit again with the newer state. That state may already show the edit, if the store's answer to an earlier write was lost.
// It returns the state that it has read since, which may be that of a still later command.
func (r *Repository) change(ctx context.Context, edit func(*state) error) (*state, error) {
	s, err := r.load(ctx)
	for done := false; err == nil && !done; {
		if s.readOnly != nil {
			return nil, s.readOnly
		}
		oldKey, oldList, number := s.List, encode(s.list), s.number()
		if err = edit(s); err == errOvertaken {
			s, err = r.load(ctx)
			continue
		} else if err != nil {
			return nil, err
		}
		var list []byte
		if !bytes.Equal(encode(s.list), oldList) {
			s.list.Number, s.list.Write = number+1, rand.Text()
			list = encode(s.list)
			s.List = repo.ListKey(s.list.Number, list)
		}
		newKey := s.List
		if s, done, err = r.commit(ctx, s, list); err == nil && list != nil {
			for _, key := range []repo.Key{oldKey, newKey} {
				if s.hasSpent(key) && (done || key == newKey) {
					_ = r.Store.Delete(ctx, string(key)) // or else the next forget does
				}
			}
		}
	}
	return s, err
}

// errNotStored is for a write that the store, or something before it, has acknowledged and that a later request does not show.
var errNotStored = errors.New("the store does not show what was written to it; check any proxy or cache that stands before it")

// commit writes a state's pointer, and before that its list, unless that is nil. It goes on until it reads another pointer than the state
// was made from, and returns the state of that. done says that the pointer is its own, or that the store took its own and has had another since.
func (r *Repository) commit(ctx context.Context, s *state, list []byte) (now *state, done bool, err error) {
	var writes []string
	isNew := list != nil
	for stalls := 0; ; stalls++ {
		var failure error
		if list != nil {
			if failure = r.writeList(ctx, s.List, list); failure == nil {
				list = nil
			}
		}
		if failure == nil {
			s.DrawWrite()
			writes, failure = append(writes, s.Write), r.Store.Swap(ctx, repo.PointerName, s.version, s.encodePointer())
		}
		if failure != nil && failure != errNotStored && !errors.Is(failure, storage.ErrCondition) {
			// The new list stays, since the write may yet happen. On a full disk it cannot, and a forget needs the room.
			if isNew && disk.Full(failure) {
				if now, err := r.readPointer(ctx); err == nil && now.List != s.List {
					_ = r.Store.Delete(ctx, string(s.List))
				}
			}
			return nil, false, failure
		}
		if now, err = r.readPointer(ctx); err == nil && slices.Contains(writes, now.Write) {
			now.list = s.list
			return now, true, nil
		} else if err == nil && now.version != s.version {
			now, err = r.withList(ctx, now)
			return now, failure == nil, err
		} else if err != nil && (s.version != "" || !errors.Is(err, repo.ErrNoRepository)) {
			return nil, false, err
		} else if stalls == 2*tries {
			return nil, false, fmt.Errorf("the store does not take the new %s: %w", repo.PointerName, cmp.Or(failure, errNotStored))
		} else if err := pause(ctx, stalls); err != nil {
			return nil, false, err
		}
	}
}

// writeList reads a list back, since a pointer that led to none would shut every command out. Its error may be errNotStored.
func (r *Repository) writeList(ctx context.Context, key repo.Key, list []byte) error {
	if err := r.writeMeta(ctx, key, list); err != nil {
		return err
	}
	stored, _, err := r.Store.Read(ctx, string(key))
	if errors.Is(err, storage.ErrAbsent) || err == nil && !bytes.Equal(stored, list) {
		return errNotStored
	}
	return err
}

// listObjects returns all that the store has, by key.
func (r *Repository) listObjects(ctx context.Context) (map[string]storage.Object, error) {
	r.Progress.begin("listing the repository", 0)
	objects := map[string]storage.Object{}
	return objects, r.Store.List(ctx, func(o storage.Object) error {
		objects[o.Key] = o
		return nil
	})
}
