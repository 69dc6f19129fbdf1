package background

import "testing"

func TestCachesAndGarbageTogetherStayShortOfThePromise(t *testing.T) {
	const mib, overhead = 1 << 20, 15 << 20
	defer mapped.Store(mapped.Load())
	for live := uint64(mib); live <= 130*mib; live += mib {
		cache := min(cacheRoom(live, overhead, 0), 80*mib)
		if live <= 70*mib && cache < 80*mib {
			t.Fatalf("with %d MiB live, a cache gets only %d MiB", live/mib, cache/mib)
		}
		mapped.Store(cache)
		if peak := int64(limitFor(live, overhead, 0)) + cache + uncounted; cache < 0 || peak > step-peakMargin {
			t.Fatalf("with %d MiB live and %d MiB of cache, the peak is %d MiB", live/mib, cache/mib, peak/mib)
		}
	}
}

func TestThePoolRefusesOnlyBuffersThatCanBeDoneWithout(t *testing.T) {
	defer mostMapped.Store(mostMapped.Swap(new(int64(0))))
	if !TakeBuffer(bufferPool, false) || TakeBuffer(1, false) || !TakeBuffer(1, true) {
		t.Error("the pool does not hold exactly its size, and what is needed")
	}
	if ReturnBuffer(bufferPool + 1); buffered.Load() != 0 {
		t.Errorf("%d bytes are still counted", buffered.Load())
	}
}

func TestLargeBuffersKeepTheLimitShortOfThePromise(t *testing.T) {
	const mib = 1 << 20
	defer burst.Store(burst.Swap(0))
	for _, c := range []struct{ buffer, peak int }{{mib, 256 * mib}, {2 * mib, 246 * mib}, {8 * mib, 256*mib - peakMargin}} {
		ExpectBuffers(c.buffer)
		if peak := int(limitFor(160*mib, 15*mib, 0)) + uncounted; peak != c.peak {
			t.Errorf("with buffers of %d MiB, the limit allows a peak of %d MiB, not %d", c.buffer/mib, peak/mib, c.peak/mib)
		}
	}
}

func TestPassesShareOnePool(t *testing.T) {
	const wanted, size = 16, 1 << 20
	defer mostMapped.Store(mostMapped.Swap(new(int64(0))))
	for n, want := range []int{wanted, wanted, passPool/size - 2*wanted, 2, 2} {
		count, giveBack := TakePassBuffers(wanted, size)
		defer giveBack()
		if count != want {
			t.Errorf("pass %d gets %d buffers, and not %d", n, count, want)
		}
	}
}
