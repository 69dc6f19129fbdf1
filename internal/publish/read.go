package publish

// This file reads objects, and tells one that is damaged from a store that fails. An answer may be a proxy's page or its "not found",
// and a store that finds rot in an object refuses it as it would in an outage. So an object counts as damaged only once it has failed
// several times in a row, while the store has answered other requests at once.

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"mete/internal/repo"
	"mete/internal/repo/storage"
	"mete/internal/source/backend"
)

// fewTries is enough where the store has given a plain answer, or where a wrong verdict costs only an upload.
const fewTries = 3

// readOrCondemn calls read until it succeeds, or has failed so many times that the error is repo.ErrDamaged.
// An absent object or wrong bytes take only fewTries. It passes on errOvertaken, and any final error.
func (r *Repository) readOrCondemn(ctx context.Context, key repo.Key, most int, read func() error) error {
	for strikes := 0; ; {
		err := read()
		if err == nil || err == errOvertaken || errors.As(err, new(final)) || ctx.Err() != nil {
			return err
		}
		atOnce, failure := r.awaitStore(ctx)
		if strikes++; failure != nil {
			return failure
		} else if !atOnce {
			strikes = 0
		}
		switch {
		case strikes >= fewTries && errors.Is(err, repo.ErrDamaged):
			return err
		case strikes >= fewTries && errors.Is(err, storage.ErrAbsent):
			return fmt.Errorf("%w: %s is missing", repo.ErrDamaged, key)
		case strikes >= most:
			return fmt.Errorf("%w: %s cannot be read: %v", repo.ErrDamaged, key, err)
		case strikes >= fewTries:
			r.Log.Warn("an object cannot be read; trying again", "object", key, "err", err)
		}
		if err := pause(ctx, 2*strikes); err != nil {
			return err
		}
	}
}

// A final error says nothing about damage, and another read would not change it.
type final struct{ error }

func (f final) Unwrap() error { return f.error }

// awaitStore returns once the store has answered the start of a listing, which no proxy's page can pass for. It reports whether that took one request.
func (r *Repository) awaitStore(ctx context.Context) (atOnce bool, err error) {
	atOnce, warn, enough := true, backend.OnRetry(ctx), errors.New("the store answers")
	err = r.Store.List(backend.WithOnRetry(ctx, func(err error, wait time.Duration) {
		if atOnce = false; warn != nil {
			warn(err, wait)
		}
	}), func(storage.Object) error { return enough })
	if err == enough {
		err = nil
	}
	return atOnce, err
}

// readSwapped reads an object that is rewritten, and returns its version once check has accepted its bytes. Its error may be storage.ErrAbsent.
func (r *Repository) readSwapped(ctx context.Context, key string, check func([]byte) error) (version string, err error) {
	var data []byte
	err = r.readOrCondemn(ctx, repo.Key(key), fewTries, func() (err error) {
		if data, version, err = r.Store.Read(ctx, key); err != nil {
			return final{err}
		} else if version == "" {
			return backend.Mark(fmt.Errorf("reading %s: the store gives it no version; a repository needs a store that has conditional writes", key), repo.ErrDamaged)
		} else if err = check(data); err != nil && !errors.Is(err, repo.ErrDamaged) {
			return final{err}
		}
		return err
	})
	return version, err
}

// readPointer returns a state that has no list yet. Its error is repo.ErrNoRepository if there is no pointer.
func (r *Repository) readPointer(ctx context.Context) (s *state, err error) {
	s = new(state)
	_, err = repo.ReadIntact(func(bool) (text []byte, err error) {
		s.version, err = r.readSwapped(ctx, repo.PointerName, func(b []byte) error {
			p, err := repo.ParsePointer(b)
			if text = b; err == nil {
				s.Pointer, s.length, s.readOnly = *p, len(b), repo.CheckWritable[repo.Pointer](b)
			}
			return err
		})
		return text, err
	})
	if errors.Is(err, storage.ErrAbsent) {
		return nil, fmt.Errorf("%w, as it has no %s", repo.ErrNoRepository, repo.PointerName)
	} else if err != nil {
		return nil, err
	}
	return s, nil
}

// readMeta returns an object that a state names. If it cannot be had, the error is errOvertaken or repo.ErrDamaged.
func (r *Repository) readMeta(ctx context.Context, s *state, key repo.Key) (b []byte, err error) {
	err = r.readOrCondemn(ctx, key, tries, func() (err error) {
		if b, err = r.readOnce(ctx, key); err == nil {
			return key.Verify(b)
		} else if !errors.Is(err, storage.ErrAbsent) {
			return err
		} else if now, failure := r.readPointer(ctx); failure != nil {
			return final{failure}
		} else if now.version != s.version {
			return errOvertaken
		}
		return err
	})
	return b, err
}

// readOnce makes one attempt, except at a list. No command can do without that, so there is nothing to gain by giving up on it.
func (r *Repository) readOnce(ctx context.Context, key repo.Key) ([]byte, error) {
	if _, isList := key.ListNumber(); isList {
		b, _, err := r.Store.Read(ctx, string(key))
		if err != nil && !errors.Is(err, storage.ErrAbsent) {
			return nil, final{err}
		}
		return b, err
	}
	body, err := r.Store.Open(ctx, string(key))
	if err != nil {
		return nil, err
	}
	defer body.Close()
	const largestForeseen = 1 << 30
	b := bytes.NewBuffer(make([]byte, 0, min(key.Size(), largestForeseen)+2*bytes.MinRead)) // a seal may be large, and to grow would triple its memory
	_, err = b.ReadFrom(io.LimitReader(body, key.Size()+1))
	return b.Bytes(), err
}
