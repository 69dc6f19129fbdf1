package backend

import (
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"time"
)

// A Refusal is an answer with an error status. It carries no chunks, so it is not billed.
type Refusal struct {
	Status     int
	Code       string // the vault's own name for the error, if it has one
	RetryAfter time.Duration
	Throttled  bool     // the vault asks for fewer requests, though its status does not say so
	Fatal      error    // nil if the refusal may pass
	Awaits     string   // what must happen before a refusal passes, if the operator may have to see to that
	At         *url.URL // where any redirects ended, if a web server refused
	Range      string   // the Content-Range, in which a refusal of a range may state the file's size
}

// statusCalledOff is how MinIO ends the requests that are under way when it is stopped.
const statusCalledOff = 499

// Refused classifies an answer that has an error status.
func Refused(resp *http.Response) *Refusal {
	r := &Refusal{Status: resp.StatusCode, RetryAfter: retryAfter(resp), Range: resp.Header.Get("Content-Range")}
	if r.Throttled = QuotaWait(resp) > 0; r.Throttled { // even if its status is 403
		r.Awaits = fmt.Sprintf("its allowance of requests is used up for %v", r.RetryAfter.Round(time.Second))
		return r
	}
	switch r.Status {
	case http.StatusProxyAuthRequired:
		r.Fatal = ErrProxyDenied
	case http.StatusUnauthorized, http.StatusForbidden:
		r.Fatal = fmt.Errorf("%w; check this peer's credentials", ErrDenied)
	case http.StatusNotFound, http.StatusGone, http.StatusMultipleChoices: // Apache's CheckSpelling offers like names
		r.Fatal = fmt.Errorf(`%w; check the URL (a folder's must end in "/")`, ErrNotFound)
	case http.StatusPreconditionFailed, http.StatusRequestedRangeNotSatisfiable:
		r.Fatal = fmt.Errorf("%w; run again to sync the new version", ErrChanged)
	case http.StatusRequestTimeout, http.StatusConflict, http.StatusTooEarly, http.StatusTooManyRequests, statusCalledOff:
	default:
		if r.Status < 500 || r.Status == http.StatusNotImplemented {
			r.Fatal = fmt.Errorf("%w; it must answer HEAD, and GET with a range", ErrUnsupported)
		}
	}
	return r
}

func (r *Refusal) Error() string {
	text := fmt.Sprintf("%d %s", r.Status, http.StatusText(r.Status))
	if r.Code != "" {
		text += " (" + r.Code + ")"
	}
	if r.Fatal != nil {
		text += ": " + r.Fatal.Error()
	} else if r.Awaits != "" {
		text += ": " + r.Awaits
	}
	return text
}

func (r *Refusal) Unwrap() error { return r.Fatal }

// RefusedWith reports whether err is a refusal with this status.
func RefusedWith(err error, status int) bool {
	r, ok := errors.AsType[*Refusal](err)
	return ok && r.Status == status
}

// Busy reports whether the vault has asked for fewer requests.
func Busy(err error) bool {
	r, ok := errors.AsType[*Refusal](err)
	return ok && (r.Throttled || r.Status == http.StatusTooManyRequests || r.Status == http.StatusServiceUnavailable)
}

// Vanished turns "not found" into a change, for a file that was listed before.
func Vanished(err error) error {
	if r, ok := errors.AsType[*Refusal](err); ok && errors.Is(r, ErrNotFound) {
		r.Fatal = errGone
	} else if errors.Is(err, ErrNotFound) {
		return errGone
	}
	return err
}

var errGone = fmt.Errorf("%w: the file is gone; run again to sync the new version", ErrChanged)
