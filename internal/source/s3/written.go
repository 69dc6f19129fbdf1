package s3

import (
	"context"
	"fmt"
	"net/http"
	"slices"
	"sync/atomic"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"

	"mete/internal/dataset"
	"mete/internal/source/backend"
	"mete/internal/source/rest"
)

// A store may list another time of writing than it serves: by habit, or because its listing lags behind an overwrite.
// Nothing tells the two apart. So where no sum would catch a blend, an object's version has the time that is served.
// See journal/bugs/rerun-under-lagging-listing-blends.md.

// timeSamples is how many small objects are asked about, to learn whether a store serves the times that it lists.
const timeSamples = 16

// onlyTimeTells reports whether nothing but its time of writing is sure to show that an object was overwritten.
func (s *Bucket) onlyTimeTells(f dataset.File) bool {
	md5, parts := rest.ETagSum(f.Version)
	return f.Written != 0 && (md5 == "" || parts > 0 || s.options.SumsWaived)
}

// differs reports whether a served time of writing must replace f's. One that may only be rounded differently need not.
func (s *Bucket) differs(f dataset.File, served int64) bool {
	ahead := served - int64(f.Written)
	return served > 0 && (ahead < -1 || ahead > 1) && s.onlyTimeTells(f)
}

// askTimes gives the served time of writing to the files that are known only from the listing. It asks about
// the largest and any that reconsider has found, and about the rest only if one of those has another time than is listed.
func (s *Bucket) askTimes(ctx context.Context, files []dataset.File, described map[string]dataset.Hash) (heads int, err error) {
	doubted := func(n int) bool {
		_, known := described[files[n].Name]
		return !known && s.onlyTimeTells(files[n]) && backend.Wanted(ctx, files[n].Name)
	}
	var asked atomic.Int64
	var differed atomic.Bool
	ask := func(ctx context.Context, n int) error {
		object, err := s.headObject(ctx, files[n], "")
		if refusesHead(err) {
			return nil
		} else if err != nil {
			return backend.Unserved(files[n].Name, err)
		}
		if served := aws.ToTime(object.LastModified).Unix(); s.differs(files[n], served) {
			files[n].Written = uint32(served)
			differed.Store(true)
		}
		asked.Add(1)
		return nil
	}
	largest := backend.Largest[int]{Size: func(n int) (int64, string) { return files[n].Size, files[n].Name }}
	for n := range files {
		if doubted(n) {
			largest.Add(n)
		}
	}
	sample := largest.All()
	if name := s.otherTime.Load(); name != nil {
		if n := slices.IndexFunc(files, func(f dataset.File) bool { return f.Name == *name }); n >= 0 && doubted(n) && !slices.Contains(sample[:min(len(sample), timeSamples)], n) {
			sample = slices.Insert(sample, 0, n)
		}
	}
	err = backend.AskEach(ctx, len(sample), func(i int) bool { return i < timeSamples }, func(ctx context.Context, i int) error { return ask(ctx, sample[i]) })
	if err == nil && differed.Load() && len(sample) > timeSamples {
		err = backend.AskEach(ctx, len(files), doubted, ask)
	}
	return int(asked.Load()), err
}

// checkNotRewritten holds a read to its file's time of writing. In a tree, the listing may excuse a time that the version need not have.
func (s *Bucket) checkNotRewritten(ctx context.Context, f dataset.File, served time.Time, whole bool) error {
	moved := rest.CheckNotRewritten(f, served)
	if !f.Timed || !s.tree || served.IsZero() || moved == nil && whole {
		return moved
	} else if s.differs(f, served.Unix()) {
		return fmt.Errorf("%w, once the store lists it as of %s; or give a manifest", moved, served.UTC().Format(time.RFC3339))
	}
	key := fmt.Sprint(f.Written, " ", f.Name)
	if _, known := s.servedTimes.Load(key); moved != nil && !known {
		if err := s.checkListedTime(ctx, f, moved); err != nil {
			return err
		}
	}
	first, _ := s.servedTimes.LoadOrStore(key, uint32(served.Unix()))
	f.Written = first.(uint32)
	return rest.CheckNotRewritten(f, served) // since a listing may lag
}

// checkListedTime returns moved unless a file is still listed with its time of writing.
func (s *Bucket) checkListedTime(ctx context.Context, f dataset.File, moved error) error {
	page, err := s.listPage(ctx, &s3.ListObjectsV2Input{Bucket: &s.bucket, Prefix: new(s.keyOf(f)), MaxKeys: new(int32(1)), EncodingType: types.EncodingTypeUrl}, false)
	if err != nil {
		return fmt.Errorf("asking when it was written: %v", err) // %v, since the read is billed whatever this was
	} else if len(page.Contents) == 0 || rest.CheckNotRewritten(f, aws.ToTime(page.Contents[0].LastModified)) != nil {
		return moved
	}
	return nil
}

// confirmNotRewritten follows a read, since a gateway's file may be overwritten while it is being sent.
func (s *Bucket) confirmNotRewritten(ctx context.Context, f dataset.File, served time.Time) error {
	object, err := s.headObject(ctx, f, "")
	if refusesHead(err) && !s.answersHead.Load() {
		return nil
	} else if err != nil {
		return backend.Vanished(err)
	}
	now := aws.ToTime(object.LastModified)
	moved := rest.CheckNotRewritten(f, now)
	if s.tree && now.Equal(served) {
		return nil
	} else if s.tree && moved != nil && now.Sub(served).Abs() <= time.Second { // HEAD may only round it differently
		moved = s.checkListedTime(ctx, f, moved)
	}
	return s.naming(s.keyOf(f), moved)
}

// refusesHead reports whether a store will not say when an object was written, except with its bytes.
func refusesHead(err error) bool {
	return backend.Fatal(err) && !backend.Absent(err) || backend.RefusedWith(err, http.StatusNotImplemented)
}
