package backend

import (
	"cmp"
	"net/http"
	"regexp"
	"strconv"
	"strings"
	"time"
)

// maxRetryAfter bounds the wait that a vault may ask for, since a mistake there must not stop a sync for days.
const maxRetryAfter = 10 * time.Minute

// retryAfter returns how long a refusal asks the client to wait, or 0.
func retryAfter(resp *http.Response) time.Duration {
	h := resp.Header
	wait := waitIn(h.Get("Retry-After"), h)
	if ms, err := strconv.ParseUint(cmp.Or(h.Get("Retry-After-Ms"), h.Get("X-Ms-Retry-After-Ms")), 10, 32); err == nil { // Azure's
		wait = time.Duration(ms) * time.Millisecond
	}
	return cmp.Or(min(wait, maxRetryAfter), QuotaWait(resp))
}

var (
	// The IETF's RateLimit header has an item such as `"resolvers";r=0;t=25` for each allowance, as on the Hugging Face Hub.
	// In an earlier draft it was `limit=100, remaining=0, reset=25`.
	quotaItem      = regexp.MustCompile(`(?:"[^"]*"|,\s*(?:remaining|reset)=|[^,])+`)
	quotaRemaining = regexp.MustCompile(`\b(?:r|remaining)=(\d+)`)
	quotaReset     = regexp.MustCompile(`\b(?:t|reset)=(\d+)`)
)

// QuotaWait returns how long it will be until the client's allowance of requests is renewed, if a refusal says that it is used up.
// Unlike Retry-After, that holds for all the client's requests.
func QuotaWait(resp *http.Response) (wait time.Duration) {
	if resp.StatusCode != http.StatusTooManyRequests && resp.StatusCode != http.StatusServiceUnavailable && resp.StatusCode != http.StatusForbidden {
		return 0
	}
	h := resp.Header
	for _, item := range quotaItem.FindAllString(strings.Join(h.Values("RateLimit"), ","), -1) {
		if left, reset := quotaRemaining.FindStringSubmatch(item), quotaReset.FindStringSubmatch(item); left != nil && left[1] == "0" && reset != nil {
			wait = max(wait, waitIn(reset[1], h))
		}
	}
	for _, prefix := range []string{"RateLimit-", "X-RateLimit-"} { // as GitLab and GitHub have them
		if h.Get(prefix+"Remaining") == "0" {
			wait = max(wait, waitIn(h.Get(prefix+"Reset"), h))
		}
	}
	return min(wait, maxRetryAfter)
}

// waitIn reads a number of seconds, a Unix time or a date. Times are by the clock of the server that sent the headers.
func waitIn(field string, h http.Header) time.Duration {
	const earliestTime = 1e9 // no wait is 31 years long
	at, err := http.ParseTime(field)
	if seconds, errNumber := strconv.ParseUint(field, 10, 32); errNumber == nil && seconds < earliestTime {
		return time.Duration(seconds) * time.Second
	} else if errNumber == nil {
		at = time.Unix(int64(seconds), 0)
	} else if err != nil {
		return 0
	}
	now, err := http.ParseTime(h.Get("Date"))
	if err != nil {
		now = time.Now()
	}
	return max(at.Sub(now), 0)
}
