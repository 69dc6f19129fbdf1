package backend

import (
	"net/http"
	"strings"
	"testing"
	"time"
)

func TestTheWaitsThatServersAnnounce(t *testing.T) {
	t.Parallel()
	const date = "Date: Tue, 14 Nov 2023 22:13:20 GMT\n" // 1700000000, far from this machine's clock
	for _, c := range []struct {
		status  int
		headers string
		wait    time.Duration
		forAll  bool
	}{
		{429, `RateLimit: "resolvers";r=0;t=25`, 25 * time.Second, true},
		{429, `RateLimit: "api";r=7;t=200, "a,b";t=30;r=0`, 30 * time.Second, true},
		{429, "RateLimit: \"burst\";r=0;t=1\nRateLimit: \"day\";r=0;t=86400", maxRetryAfter, true},
		{429, "RateLimit: limit=100, remaining=0, reset=9", 9 * time.Second, true},
		{429, "RateLimit-Remaining: 0\nRateLimit-Reset: 12", 12 * time.Second, true},
		{403, date + "X-RateLimit-Remaining: 0\nX-RateLimit-Reset: 1700000040", 40 * time.Second, true},
		{429, "Retry-After: 3\nRateLimit: \"a\";r=0;t=2", 3 * time.Second, true},
		{503, date + "Retry-After: Tue, 14 Nov 2023 22:13:50 GMT", 30 * time.Second, false},
		{503, "X-Ms-Retry-After-Ms: 1500", 1500 * time.Millisecond, false},
		{429, `RateLimit: "api";r=7;t=200`, 0, false},
		{403, "X-RateLimit-Remaining: 9\nX-RateLimit-Reset: 40", 0, false},
		{404, `RateLimit: "api";r=0;t=200`, 0, false},
	} {
		resp := &http.Response{StatusCode: c.status, Header: http.Header{}}
		for line := range strings.Lines(c.headers) {
			name, value, _ := strings.Cut(strings.TrimSpace(line), ": ")
			resp.Header.Add(name, value)
		}
		if r := Refused(resp); r.RetryAfter != c.wait || (QuotaWait(resp) > 0) != c.forAll || Busy(r) != (c.forAll || c.status > 404) || Fatal(r) == Busy(r) {
			t.Errorf("%d with %q: a wait of %v, in %v", c.status, c.headers, r.RetryAfter, r)
		}
	}
}
