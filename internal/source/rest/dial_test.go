package rest

import (
	"context"
	"net"
	"testing"
	"time"

	"mete/internal/backoff"
	"mete/internal/faketime"
)

// The addresses are made up, and no socket is opened.
func TestADeadAddressCostsOneHeadStartAndASlowOneIsWaitedFor(t *testing.T) {
	t.Parallel()
	const never = time.Hour
	for _, c := range []struct{ a, b, first, second time.Duration }{
		{a: never, b: 0, first: headStart, second: 0},
		{a: time.Minute, b: never, first: time.Minute, second: time.Minute},
	} {
		faketime.Test(t, func(t *testing.T) {
			d := &dialer{
				lookUp: func(context.Context, string) ([]string, error) { return []string{"a", "b"}, nil },
				dial: func(ctx context.Context, _, address string) (net.Conn, error) {
					if err := backoff.Sleep(ctx, map[string]time.Duration{"a:80": c.a, "b:80": c.b}[address]); err != nil {
						return nil, err
					}
					conn, _ := net.Pipe()
					return conn, nil
				},
			}
			for _, want := range []time.Duration{c.first, c.second} {
				began := time.Now()
				if _, err := d.DialContext(t.Context(), "tcp", "vault:80"); err != nil || time.Since(began) != want {
					t.Errorf("%+v: a dial took %v, want %v (%v)", c, time.Since(began), want, err)
				}
			}
		})
	}
}
