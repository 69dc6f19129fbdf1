package publish

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"hash"
	"io"
	"sync/atomic"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"mete/internal/digest"
	"mete/internal/repo"
	"mete/internal/repo/storage"
	"mete/internal/runs"
	"mete/internal/seal"
)

// uploadMemory bounds the buffers of all uploads together. One object that needs more is uploaded alone.
const uploadMemory = 256 << 20

// upload writes a layout's new objects. It reads the files again, and writes no object whose bytes are not those that were hashed.
func (r *Repository) upload(ctx context.Context, t *tree, l layout) error {
	step := r.Progress.begin("uploading", l.size())
	memory := semaphore.NewWeighted(uploadMemory)
	uploads, working := errgroup.WithContext(ctx)
	uploads.SetLimit(atOnce)
	for _, o := range l.fresh {
		room := min(storage.MemoryFor(o.key.Size()), uploadMemory)
		if memory.Acquire(working, room) != nil {
			break
		}
		uploads.Go(func() error {
			defer memory.Release(room)
			return createObject(working, func() error { return r.uploadObject(working, t, l, o, step) })
		})
	}
	if err := uploads.Wait(); err != nil {
		return err
	}
	return ctx.Err()
}

func (l layout) size() (total int64) {
	for _, o := range l.fresh {
		total += o.key.Size()
	}
	return total
}

// uploadObject makes one attempt.
func (r *Repository) uploadObject(ctx context.Context, t *tree, l layout, o object, step *Step) error {
	size, name := o.key.Size(), func(m member) string { return t.Files[l.from[m.sum]].Name }
	body := &objectBody{left: size, step: step}
	if first := o.members[0]; first.size >= smallFile {
		file, err := t.folder.Open(ctx, name(first))
		if err != nil {
			return err
		}
		defer file.Close()
		body.from, body.name, body.want, body.hash = file, name(first), first.sum, digest.NewHash()
		body.runs, body.before = t.Runs(l.from[first.sum]), t.subject.Tracking.Before
	} else {
		bundle := make([]byte, size)
		for _, m := range o.members {
			if err := t.readWhole(ctx, name(m), bundle[m.offset:][:m.size], m.sum); err != nil {
				return err
			}
		}
		body.from = bytes.NewReader(bundle)
	}
	switch err := r.Store.Create(ctx, string(o.key), size, body); {
	case body.failure != nil: // which the store's library may have put in its own words
		return body.failure
	case err == nil || errors.Is(err, storage.ErrCondition): // another publisher has written the same bytes
		step.Done.Add(body.left)
		t.copied.Add(body.copied.Load())
		return nil
	default:
		step.Done.Add(body.left - size)
		return err
	}
}

func (t *tree) readWhole(ctx context.Context, name string, buf []byte, want digest.Sum) error {
	file, err := t.folder.Open(ctx, name)
	if err != nil {
		return err
	}
	defer file.Close()
	if _, err = io.ReadFull(file, buf); err == io.EOF || err == io.ErrUnexpectedEOF || err == nil && digest.SumOf(buf) != want {
		return changedFile(name)
	}
	return err
}

var errChangedFile = errors.New("has changed since it was read, so the release was not published; publish the folder once it is complete")

func changedFile(name string) error { return fmt.Errorf("%q %w", name, errChangedFile) }

// An objectBody gives an object's bytes to the store. If it has a hash, it holds back the last of them until they are found right.
// So a store never sees a whole object that is wrong, whatever it does about errors.
type objectBody struct {
	from    io.Reader
	left    int64
	step    *Step
	name    string
	hash    hash.Hash
	want    digest.Sum
	failure error

	runs   []runs.Run // which lead back to the seal before
	before *seal.Before
	copied atomic.Int64
}

// Origin and Copied make it a storage.Edited.
func (b *objectBody) Origin(offset, size int64) (key string, from int64, ok bool) {
	for r := range runs.Within(b.runs, offset, offset+size) {
		if r.Size == size {
			place, err := repo.ParsePlace(b.before.Object(r.Source.Name), r.Source.Size)
			return string(place.Key), place.Offset + r.From, err == nil
		}
	}
	return "", 0, false
}

func (b *objectBody) Copied(bytes int64) { b.copied.Add(bytes) }

func (b *objectBody) Read(buf []byte) (int, error) {
	if b.failure != nil {
		return 0, b.failure
	} else if b.left == 0 {
		return 0, io.EOF
	}
	n, err := io.ReadFull(b.from, buf[:min(int64(len(buf)), b.left)])
	if b.hash != nil {
		b.hash.Write(buf[:n])
	}
	if err == io.EOF || err == io.ErrUnexpectedEOF || int64(n) == b.left && b.hash != nil && digest.Sum(b.hash.Sum(nil)) != b.want {
		err = changedFile(b.name)
	}
	if b.failure = err; err != nil {
		return 0, err
	}
	b.left -= int64(n)
	b.step.Done.Add(int64(n))
	return n, nil
}
