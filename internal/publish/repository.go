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
// The files of the package:
//
//	repository.go  reads the state, and changes it
//	publish.go     the steps of a publish; survey.go reads the folder, layout.go places its files, and upload.go writes them
//	damage.go      reads objects back, for --rehash
//	changes.go     what a publish would change, for --dry-run
//	point.go       moves the pointer
//	forget.go      forgets a release, and deletes what is unused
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
	"strings"
	"time"

	"mete/internal/backoff"
	"mete/internal/repo"
	"mete/internal/repo/storage"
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

// probeName is the object on which a command tests the store's conditions. It stays, so that a publisher needs no right to delete.
const probeName = "mete-probe"

const (
	// tries is how often a call is made while it fails in a way that may pass, which takes about a minute. The stores' libraries repeat each request too.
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
	readOnly error  // why this mete must not change it
}

// retry repeats a call to the store while that fails in a way that may pass.
func (r *Repository) retry(ctx context.Context, call func() error) error {
	for failures := 0; ; failures++ {
		err := call()
		if !errors.Is(err, storage.ErrTransient) || failures == tries-1 || ctx.Err() != nil {
			return err
		}
		r.Log.Warn("the store failed; trying again", "err", err)
		if err := pause(ctx, 2*failures); err != nil {
			return err
		}
	}
}

func pause(ctx context.Context, failures int) error {
	return backoff.Sleep(ctx, backoff.Jitter(backoff.Doubled(firstPause, maxPause, failures)))
}

func (r *Repository) read(ctx context.Context, key string) (data []byte, version string, err error) {
	err = r.retry(ctx, func() (err error) {
		data, version, err = r.Store.Read(ctx, key)
		return err
	})
	return data, version, err
}

// errOvertaken means that another command has changed the repository, so that this one must look at it again.
var errOvertaken = errors.New("another command has changed the repository")

// readMeta returns an object that a state names. If it is gone, the error is errOvertaken or repo.ErrDamaged.
func (r *Repository) readMeta(ctx context.Context, s *state, key repo.Key) ([]byte, error) {
	b, _, err := r.read(ctx, string(key))
	if err == nil {
		return b, key.Verify(b)
	} else if !errors.Is(err, storage.ErrAbsent) {
		return nil, err
	} else if _, version, err := r.read(ctx, repo.PointerName); err != nil {
		return nil, err
	} else if version != s.version {
		return nil, errOvertaken
	}
	return nil, fmt.Errorf("%w: %s is missing", repo.ErrDamaged, key)
}

// writeMeta writes an object that is in memory.
func (r *Repository) writeMeta(ctx context.Context, key repo.Key, b []byte) error {
	err := r.retry(ctx, func() error { return r.Store.Create(ctx, string(key), int64(len(b)), bytes.NewReader(b)) })
	if errors.Is(err, storage.ErrCondition) { // its key stands for these bytes
		return nil
	}
	return err
}

// load reads the state. Its error is repo.ErrNoRepository if there is no pointer.
func (r *Repository) load(ctx context.Context) (*state, error) {
	for {
		b, version, err := r.read(ctx, repo.PointerName)
		if errors.Is(err, storage.ErrAbsent) {
			return nil, fmt.Errorf("%w, as it has no %s", repo.ErrNoRepository, repo.PointerName)
		} else if err != nil {
			return nil, err
		}
		p, err := repo.ParsePointer(b)
		if err != nil {
			return nil, err
		}
		s := &state{Pointer: *p, version: version, readOnly: repo.CheckWritable[repo.Pointer](b)}
		if p.List == "" {
			return s, nil
		} else if b, err = r.readMeta(ctx, s, p.List); err == errOvertaken {
			continue
		} else if errors.Is(err, repo.ErrDamaged) {
			return nil, fmt.Errorf("%w; %s", err, repo.RestoreAdvice)
		} else if err != nil {
			return nil, err
		}
		list, err := repo.ParseList(p.List, b)
		if err != nil {
			return nil, err
		}
		s.list, s.readOnly = *list, cmp.Or(s.readOnly, repo.CheckWritable[repo.List](b))
		return s, nil
	}
}

// loadOrEmpty is load, but returns the state of a new repository if the store is empty.
func (r *Repository) loadOrEmpty(ctx context.Context) (*state, error) {
	s, err := r.load(ctx)
	if !errors.Is(err, repo.ErrNoRepository) {
		return s, err
	}
	var notEmpty error
	err = r.retry(ctx, func() error {
		return r.Store.List(ctx, func(o storage.Object) error {
			if repo.Key(o.Key).Valid() {
				notEmpty = fmt.Errorf("%w: it has objects, but no %s; %s", repo.ErrDamaged, repo.PointerName, repo.RestoreAdvice)
			} else if o.Key != probeName && o.TempOf != probeName && o.TempOf != repo.PointerName {
				notEmpty = fmt.Errorf("the URL is neither empty nor a repository: it has %.200q, and no %s; publish to a new folder or prefix", o.Key, repo.PointerName)
			}
			return notEmpty
		})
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
	err := r.retry(ctx, func() error {
		s.Write = rand.Text()
		return r.Store.Swap(ctx, repo.PointerName, "", encode(s.Pointer))
	})
	if errors.Is(err, storage.ErrCondition) {
		return nil
	}
	return err
}

// encode cannot fail, as it is given only plain values.
func encode(value any) []byte {
	b, _ := json.MarshalIndent(value, "", " ")
	return append(b, '\n')
}

// change applies edit to the state, and makes that the repository's by one conditional write. If another command comes first, it
// calls edit again with the newer state. That state may already show the edit, if the store's answer to an earlier write was lost.
func (r *Repository) change(ctx context.Context, edit func(*state) error) (*state, error) {
	attempts := map[string]bool{}
	var last string // the version that the last attempt was for
	var failure error
	for stalls := 0; ; {
		s, err := r.load(ctx)
		if err != nil || attempts[s.Write] {
			return s, err
		} else if s.readOnly != nil {
			return nil, s.readOnly
		} else if s.version != last {
			last, stalls = s.version, 0
		} else if stalls++; stalls == 2*tries {
			return nil, fmt.Errorf("the store does not take the new %s: %w", repo.PointerName, failure)
		} else if err := pause(ctx, stalls); err != nil {
			return nil, err
		}
		oldKey, oldList := s.List, encode(s.list)
		if failure = edit(s); failure == errOvertaken {
			continue
		} else if failure != nil {
			return nil, failure
		}
		s.Write = rand.Text()
		if attempts[s.Write] = true; !bytes.Equal(encode(s.list), oldList) {
			s.list.Write = s.Write
			b := encode(s.list)
			s.List = repo.MetaKey(repo.ListKind, s.Epoch, b)
			if err := r.writeMeta(ctx, s.List, b); err != nil {
				return nil, err
			}
		}
		// After a failure the new list stays, since the write may have happened all the same.
		if failure = r.Store.Swap(ctx, repo.PointerName, s.version, encode(s.Pointer)); failure == nil {
			if oldKey != "" && oldKey != s.List { // no later state can name it
				_ = r.Store.Delete(ctx, string(oldKey)) // or else the next forget does
			}
			return s, nil
		} else if !errors.Is(failure, storage.ErrCondition) && !errors.Is(failure, storage.ErrTransient) {
			return nil, failure
		}
	}
}

// ErrNoConditions refuses a store on which two commands at once could lose a release.
var ErrNoConditions = errors.New("the store ignores the conditions on a write, so two commands at once could damage the repository; " +
	"nothing was changed. Upgrade the store, or publish to a folder and serve that")

// probe proves that the store refuses both kinds of false condition.
func (r *Repository) probe(ctx context.Context) error {
	swap := func(version string) error {
		return r.retry(ctx, func() error {
			return r.Store.Swap(ctx, probeName, version, []byte("mete tests the store's conditional writes on this object. "+rand.Text()+"\n"))
		})
	}
	_, version, err := r.read(ctx, probeName)
	made := errors.Is(err, storage.ErrAbsent)
	if made {
		if err = swap(""); err == nil || errors.Is(err, storage.ErrCondition) {
			_, version, err = r.read(ctx, probeName)
		}
	}
	if err != nil {
		return err
	}
	for _, wrong := range []string{"", falsify(version)} {
		if err := swap(wrong); err == nil {
			if made {
				_ = r.Store.Delete(ctx, probeName) // it does no harm if it stays
			}
			return ErrNoConditions
		} else if !errors.Is(err, storage.ErrCondition) {
			return fmt.Errorf("testing the store's conditional writes: %w", err)
		}
	}
	return nil
}

// falsify returns another version of the same form, be that a hash or a number.
func falsify(version string) string {
	at := strings.LastIndexAny(version, "0123456789")
	if at < 0 {
		return "1"
	}
	return version[:at] + string(rune(version[at]^1)) + version[at+1:]
}

// listObjects returns all that the store has, by key.
func (r *Repository) listObjects(ctx context.Context) (objects map[string]storage.Object, err error) {
	r.Progress.begin("listing the repository", 0)
	err = r.retry(ctx, func() error {
		objects = map[string]storage.Object{}
		return r.Store.List(ctx, func(o storage.Object) error {
			objects[o.Key] = o
			return nil
		})
	})
	return objects, err
}
