package backend

import "context"

// A ProbeMeter counts the chunks that a vault bills for describing a file, as one that refuses HEAD does.
type ProbeMeter struct {
	// Charge is called before each such request. An error from it is returned instead.
	Charge func(context.Context) error
	// Refund is called after one that was surely not billed.
	Refund func()
}

type probeMeterKey struct{}

// WithProbeMeter has m count the probes that are made under ctx.
func WithProbeMeter(ctx context.Context, m ProbeMeter) context.Context {
	return context.WithValue(ctx, probeMeterKey{}, m)
}

// Probe makes a request that reads one chunk only to describe its file.
func Probe(ctx context.Context, request func() error) error {
	m, metered := ctx.Value(probeMeterKey{}).(ProbeMeter)
	if !metered {
		return request()
	} else if err := m.Charge(ctx); err != nil {
		return err
	}
	err := request()
	if Unbilled(err) {
		m.Refund()
	}
	return err
}
