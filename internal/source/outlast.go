package source

import (
	"context"
	"hash/maphash"
	"sync/atomic"
	"time"

	"mete/internal/backoff"
	"mete/internal/dataset"
	"mete/internal/source/rest"
)

// sameTimeLasts is how long after one write another may get the same time in whole seconds, however that is rounded.
const sameTimeLasts = 2 * time.Second

// An outlaster holds a listing back until none of the objects that only their time guards can be written again under that time.
// The backends wait if such a time looks recent. But a gateway's clock need not be that of its disk, so this compares no clocks.
// See journal/bugs/gateway-clock-hides-overwrite.md.
type outlaster struct {
	sumsWaived bool
	outlasted  atomic.Uint64 // the sum of those objects in the last listing
}

var outlastSeed = maphash.MakeSeed()

func (o *outlaster) outlast(ctx context.Context, files []dataset.File) error {
	var sum uint64
	for _, f := range files {
		if etag, timed := rest.ETagOf(f); timed && etag != rest.NoETag || f.Written != 0 && (f.Checksum.Sum() == "" || o.sumsWaived && !f.Checksum.Trusted()) {
			sum += maphash.Comparable(outlastSeed, dataset.File{Name: f.Name, Version: f.Version, Written: f.Written})
		}
	}
	if sum != 0 && sum != o.outlasted.Load() {
		if err := backoff.Sleep(ctx, sameTimeLasts); err != nil {
			return err
		}
	}
	o.outlasted.Store(sum)
	return nil
}
