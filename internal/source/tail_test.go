package source_test

import (
	"bytes"
	"cmp"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"mete/internal/backoff"
	"mete/internal/faketime"
	"mete/internal/source"
	"mete/internal/source/rest"
	. "mete/internal/source/sourcetest"
	"mete/internal/vault"
)

// A treatment is what the vault does with one range request.
type treatment struct {
	wait       time.Duration // before it answers; at least 10 ms
	perChunk   time.Duration // before each chunk of the answer
	status     int           // a refusal, if not 0
	retryAfter string
}

// A slowAnswer sends its body a chunk at a time.
type slowAnswer struct {
	http.ResponseWriter
	request  *http.Request
	perChunk time.Duration
}

func (a slowAnswer) Write(data []byte) (int, error) {
	for from := 0; from < len(data); from += Chunk {
		backoff.Sleep(a.request.Context(), a.perChunk)
		a.ResponseWriter.Write(data[from:min(from+Chunk, len(data))])
	}
	return len(data), nil
}

func TestTheVaultsTailIsHidden(t *testing.T) {
	t.Parallel()
	const pieces, piece, atOnce = 200, 10 * Chunk, 4
	const second, calm = time.Second, 600 * time.Millisecond // which is how long the reads take if all goes well
	hang, busy := treatment{wait: 10 * second}, treatment{status: http.StatusServiceUnavailable}
	when := func(holds bool, t treatment) treatment {
		if holds {
			return t
		}
		return treatment{}
	}
	for name, c := range map[string]struct {
		treat       func(nth int, since time.Duration) treatment
		noCredit    bool
		least, most time.Duration
		extra       int // the most requests beyond one for each piece
	}{
		"a calm vault":          {treat: func(int, time.Duration) treatment { return treatment{} }, most: calm},
		"one in fifty hangs":    {treat: func(n int, _ time.Duration) treatment { return when(n%50 == 7, hang) }, most: calm + second/2, extra: 4},
		"the last hangs":        {treat: func(n int, _ time.Duration) treatment { return when(n == pieces, hang) }, most: calm + second/2, extra: 1},
		"and so does its twin":  {treat: func(n int, _ time.Duration) treatment { return when(n == pieces || n == pieces+1, hang) }, most: calm + second, extra: 2},
		"all that are out hang": {treat: func(n int, _ time.Duration) treatment { return when(n > 100 && n <= 100+atOnce, hang) }, most: calm + second/2, extra: atOnce},
		"the first hang":        {treat: func(n int, _ time.Duration) treatment { return when(n <= atOnce, hang) }, most: calm + 3*second/2, extra: atOnce},
		"all are slow":          {treat: func(int, time.Duration) treatment { return treatment{wait: 3 * second} }, most: (3*pieces/atOnce+1)*second + calm, extra: 1},
		"one drips":             {treat: func(n int, _ time.Duration) treatment { return when(n == 100, treatment{perChunk: second / 5}) }, most: calm + second, extra: 1},
		"no credit is left":     {treat: func(n int, _ time.Duration) treatment { return when(n == 7, hang) }, noCredit: true, least: hang.wait, most: hang.wait + calm},
		"a throttle sets in":    {treat: func(n int, _ time.Duration) treatment { return when(n > 100, treatment{perChunk: second / 5}) }, most: time.Minute},
		"all become slow":       {treat: func(n int, _ time.Duration) treatment { return when(n > 100, treatment{wait: second}) }, most: 30 * second, extra: 4},
		"every third is slow":   {treat: func(n int, _ time.Duration) treatment { return when(n%3 == 0, treatment{wait: 2 * second}) }, most: time.Minute, extra: 4 + pieces/16},
		"the vault is busy": {treat: func(n int, _ time.Duration) treatment {
			return cmp.Or(when(n == 5, busy), when(n == 50, treatment{wait: 5 * second}))
		}, least: 5 * second, most: 5*second + calm, extra: 1},
		"a brown-out": {treat: func(n int, since time.Duration) treatment { return when(n > 20 && since < 15*second, busy) }, most: 17*second + calm, extra: 70},
		"a long outage": {treat: func(n int, since time.Duration) treatment { return when(n > 20 && since < time.Hour, busy) },
			most: time.Hour + 11*second, extra: 3600 * atOnce / 6},
		"it names a time": {treat: func(n int, _ time.Duration) treatment {
			return when(n == 20, treatment{status: http.StatusServiceUnavailable, retryAfter: "30"})
		}, least: 30 * second, most: 40 * second, extra: 1},
		"it announces a limit": {treat: func(n int, since time.Duration) treatment {
			return when(n > 20 && since < time.Minute, treatment{status: http.StatusTooManyRequests})
		}, most: 71 * second, extra: 18 * atOnce},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			faketime.Test(t, func(t *testing.T) {
				v, want := generatedVault(t, pieces*piece, vault.Faults{})
				var requests atomic.Int64
				began := time.Now()
				src := InMemory(t, "/"+vault.GeneratedName, func(w http.ResponseWriter, r *http.Request) {
					var how treatment
					if r.Header.Get("Range") != "" {
						how = c.treat(int(requests.Add(1)), time.Since(began))
					}
					if backoff.Sleep(r.Context(), max(how.wait, 10*time.Millisecond)) != nil {
						return
					} else if how.status == 0 {
						v.ServeHTTP(slowAnswer{w, r, how.perChunk}, r.WithContext(t.Context())) // it bills all, even if the reader leaves
						return
					} else if how.retryAfter != "" {
						w.Header().Set("Retry-After", how.retryAfter)
					}
					w.WriteHeader(how.status)
				})
				f, got := MustList(t, src)[0], make([]byte, len(want))
				r, books := CountingReader(src)
				var allowed atomic.Int64
				r.Repeat = func(chunks int, _ time.Duration) bool { return !c.noCredit && allowed.Add(int64(chunks)) > 0 }
				var group errgroup.Group
				group.SetLimit(atOnce)
				for off := 0; off < len(want); off += piece {
					group.Go(func() error {
						return r.ReadRanges(t.Context(), t.Context(), source.Range{File: f, Offset: int64(off), Buf: got[off : off+piece]})
					})
				}
				Must(t, group.Wait())
				if took, extra := time.Since(began), int(requests.Load())-pieces; !bytes.Equal(got, want) || took < c.least || took > c.most || extra > c.extra {
					t.Errorf("the bytes are right: %t, after %v and %d extra requests", bytes.Equal(got, want), took, extra)
				}
				if billed, most := v.Bill().Chunks, pieces*piece/Chunk+allowed.Load(); billed > books.Load() || books.Load() > most {
					t.Errorf("%d chunks were billed, %d counted and %d allowed", billed, books.Load(), most)
				}
			})
		})
	}
}

func TestASlowRequestThatReadsNoChunkIsRepeatedOnce(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		slow     func(nth int) bool
		most     time.Duration
		requests int64
	}{
		"none":         {func(int) bool { return false }, time.Second, 20},
		"the first":    {func(n int) bool { return n == 1 }, 2 * time.Second, 21},
		"a later one":  {func(n int) bool { return n == 10 }, 2 * time.Second, 21},
		"its twin too": {func(n int) bool { return n == 10 || n == 11 }, 12 * time.Second, 21},
		"all":          {func(int) bool { return true }, 202 * time.Second, 21},
	} {
		faketime.Test(t, func(t *testing.T) {
			var requests atomic.Int64
			client := rest.PatientClient{Client: &http.Client{Transport: MemoryTransport(func(_ http.ResponseWriter, r *http.Request) {
				if backoff.Sleep(r.Context(), 10*time.Millisecond); c.slow(int(requests.Add(1))) {
					backoff.Sleep(r.Context(), 10*time.Second)
				}
			})}}
			began := time.Now()
			for range 20 {
				request, err := http.NewRequest(http.MethodHead, "http://vault/file", nil)
				Must(t, err)
				answer, err := client.Do(request)
				Must(t, err)
				answer.Body.Close()
			}
			if took := time.Since(began); took > c.most || requests.Load() != c.requests {
				t.Errorf("%s: %d requests took %v", name, requests.Load(), took)
			}
		})
	}
}
