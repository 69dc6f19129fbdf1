package cli

import (
	"errors"
	"math"
	"strconv"

	"github.com/dustin/go-humanize"
	"github.com/spf13/pflag"
)

// A sizeFlag is a number of bytes, which may have a unit.
type sizeFlag int

func sizeVar(f *pflag.FlagSet, p *int, name string, value int, usage string) {
	*p = value
	f.Var((*sizeFlag)(p), name, usage)
}

func (s *sizeFlag) Type() string   { return "bytes" }
func (s *sizeFlag) String() string { return strconv.Itoa(int(*s)) }

func (s *sizeFlag) Set(text string) error {
	n, err := humanize.ParseBytes(text)
	if err != nil || n > math.MaxInt {
		return errors.New("want a number of bytes, such as 10000 or 1MB")
	}
	*s = sizeFlag(n)
	return nil
}
