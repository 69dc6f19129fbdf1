package cli

import (
	"errors"
	"strconv"
	"time"

	"github.com/spf13/pflag"

	"mete/internal/protocol"
)

// overdraftFlags say how much a stalled peer may read past its share, and when.
type overdraftFlags struct {
	chunks overdraftSize
	after  time.Duration
}

func (o *overdraftFlags) register(f *pflag.FlagSet) {
	// Lets a peer finish when more are gone than were declared, or it comes after the fleet has left: 24 simulated peers of 100 then read
	// 1.12 copies between them. Off, since the dead and the slow look alike, so a partition would raise the bill. Give it once you know that
	// they are gone, or where a large bill is better than a late copy. See journal/partners.md and journal/bugs/advised-overdraft-too-small.md.
	f.Var(&o.chunks, "overdraft", "if more members are down than --beta allows, read up to this many `chunks`, or 'all', instead of waiting")
	f.DurationVar(&o.after, "overdraft-after", 0, "use the --overdraft only after making no progress for this long (default as soon as the node stalls)")
}

func (o *overdraftFlags) check() error {
	switch {
	case o.after < 0:
		return usagef("--overdraft-after cannot be negative")
	case o.after > 0 && o.chunks == 0:
		return usagef("--overdraft-after needs an --overdraft, such as --overdraft all")
	}
	return nil
}

// overdraftSize is a number of chunks, or "all".
type overdraftSize int64

func (s *overdraftSize) Set(text string) error {
	n, err := strconv.ParseInt(text, 0, 64)
	if text == "all" {
		n = protocol.OverdraftAll
	} else if err != nil || n < 0 {
		return errors.New("give a number of chunks, or 'all'")
	}
	*s = overdraftSize(min(n, protocol.OverdraftAll))
	return nil
}

func (s *overdraftSize) String() string {
	if int64(*s) == protocol.OverdraftAll {
		return "all"
	}
	return strconv.FormatInt(int64(*s), 10)
}

func (s *overdraftSize) Type() string { return "chunks" }
