package s3

import (
	"bytes"
	"context"
	"errors"

	"github.com/aws/aws-sdk-go-v2/aws"

	"mete/internal/dataset"
	"mete/internal/source/backend"
)

// A listing takes two things on trust, since to ask about them each time would cost too much: what the store once said of
// an upload's parts, and that small objects are served with the times that are listed if a sample of them is.

// reconsider is backend.Traits.Reconsider.
func (s *Bucket) reconsider(ctx context.Context, files dataset.List) bool {
	return s.findOtherTime(ctx, files) || s.findOtherParts(ctx)
}

var errFound = backend.Mark(errors.New("an object is listed with another time than it is served with"), backend.ErrChanged)

// findOtherTime looks for one object that is still listed as it was, but is served with another time. Later listings ask about that one too.
func (s *Bucket) findOtherTime(ctx context.Context, files dataset.List) bool {
	doubted := func(n int) bool {
		return s.tree && files.At(n).Timed && s.onlyTimeTells(files.At(n)) && !isWorthAHead(files.At(n).Version, files.Size(n))
	}
	err := backend.AskEach(backend.WithLimiter(ctx), files.Len(), doubted, func(ctx context.Context, n int) error {
		f := files.At(n)
		object, err := s.headObject(ctx, f, "")
		if err != nil || quoted(object.ETag) != f.Version || !s.differs(f, aws.ToTime(object.LastModified).Unix()) {
			return err
		} else if err := s.checkListedTime(ctx, f, backend.ErrChanged); err != nil {
			return err
		}
		s.otherTime.Store(&f.Name)
		return errFound
	})
	return errors.Is(err, errFound)
}

// findOtherParts forgets what the store has said of uploads' parts, and reports whether it now says something else.
func (s *Bucket) findOtherParts(ctx context.Context) bool {
	last := s.lastUploads.Load()
	if last == nil || len(*last) == 0 {
		return false
	}
	var files []dataset.File
	for f := range *last {
		files = append(files, f)
	}
	s.memory.ForgetHeads()
	s.sized.Store(nil)
	s.lastUploads.Store(nil)
	err := backend.StatEach(backend.WithLimiter(ctx), files, func(dataset.File) bool { return true }, s.head)
	var now map[string]backend.Upload
	if err == nil {
		now, err = s.uploads(ctx, files)
	}
	if err != nil {
		s.lastUploads.Store(last)
		return false
	}
	for f, was := range *last {
		if is := now[f.Name]; is.Sizes != was.Sizes || !bytes.Equal(is.Hashes, was.Hashes) {
			return true
		}
	}
	return false
}
