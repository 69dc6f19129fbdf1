package web

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"strings"
	"syscall"

	"mete/internal/doubt"
	"mete/internal/source/backend"
)

// nginx denies a name by hanging up, if a rule says "return 444", and such a rule is common for names with a dot.
// A vault that is failing hangs up too. So that is waited out, unless the operator allows it to count as a denial.

const (
	statusHungUp = 444
	// To deny a name, the vault must hang up on it once and answer for the URL itself, then twice and answer, and so on
	// for so many rounds. A balancer that gives some dead backends their turn keeps no such time.
	hangUpRounds = 4
)

func hungUp(err error) bool { return errors.Is(err, io.EOF) || errors.Is(err, syscall.ECONNRESET) }

// do is send, but a vault may deny a HEAD for a hidden name by hanging up.
func (s *Server) do(ctx context.Context, method string, u *url.URL, header http.Header) (*http.Response, error) {
	hidden := method == http.MethodHead && s.tree && u.Host == s.base.Host && strings.Contains("/"+strings.TrimPrefix(u.Path, s.base.Path), "/.")
	for round := range hangUpRounds {
		var resp *http.Response
		var err error
		for range round + 1 {
			if resp, err = s.send(ctx, method, u, header.Clone()); !hidden || !hungUp(err) {
				return resp, err
			} else if !s.options.HangUpsDeny {
				return nil, fmt.Errorf("%w, or --skip-denied-links to 'mete seal'", doubt.HangUp.Refuse(err))
			}
		}
		if resp, _ = backend.FollowUp(ctx, func() (*http.Response, error) { return s.send(ctx, method, s.at(""), http.Header{}) }); resp == nil {
			return nil, err
		}
		resp.Body.Close()
	}
	return nil, &backend.Refusal{Status: statusHungUp, Code: "it hangs up", Fatal: backend.ErrDenied}
}
