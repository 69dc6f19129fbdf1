package cli

import (
	"context"
	"sync"

	"mete/internal/throttle"
)

// A limitFlag is a rate such as "50MB", or a timetable of rates.
type limitFlag struct {
	text  string
	table throttle.Timetable
}

func (l *limitFlag) Type() string { return "rate" }

func (l *limitFlag) String() string { return l.text }

func (l *limitFlag) Set(text string) error {
	table, err := throttle.Parse(text, func(word string) (int64, error) {
		var rate byteRate
		err := rate.Set(word)
		return int64(rate), err
	})
	if err == nil {
		*l = limitFlag{text, table}
	}
	return err
}

// processThrottles are shared by all the datasets of a process, whose limits are the same.
type processThrottles struct {
	once             sync.Once
	upload, download *throttle.Throttle
}

type throttlesKey struct{}

func withThrottles(ctx context.Context) context.Context {
	return context.WithValue(ctx, throttlesKey{}, new(processThrottles))
}

// throttles returns those of the command's process.
func (p *peerFlags) throttles(ctx context.Context) (upload, download *throttle.Throttle) {
	t, ok := ctx.Value(throttlesKey{}).(*processThrottles)
	if !ok {
		t = new(processThrottles)
	}
	t.once.Do(func() { t.upload, t.download = throttle.New(p.upload.table), throttle.New(p.download.table) })
	return t.upload, t.download
}
