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
