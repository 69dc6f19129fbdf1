package cli

import (
	"errors"
	"fmt"
	"math"
	"strconv"
	"strings"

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
	n, err := parseBytes(text)
	if err != nil || n > math.MaxInt {
		return errors.New("want a number of bytes, such as 10000 or 1MB")
	}
	*s = sizeFlag(n)
	return nil
}

// A byteRate is a flag such as "50MB" or "1GiB", meaning that much a second.
type byteRate int64

func (r *byteRate) Type() string { return "bytes" }

func (r *byteRate) String() string { return strconv.FormatInt(int64(*r), 10) }

func (r *byteRate) Set(s string) error {
	n, err := parseBytes(s)
	if err != nil || n > 1<<50 {
		return fmt.Errorf("want a number of bytes, such as 50MB")
	}
	*r = byteRate(n)
	return nil
}

// parseBytes refuses a fraction that lacks its unit, or that would pass for 0.
func parseBytes(text string) (uint64, error) {
	n, err := humanize.ParseBytes(text)
	if exact, hasUnit := strconv.ParseFloat(text, 64); hasUnit == nil && exact != float64(n) || n == 0 && strings.ContainsAny(text, "123456789") {
		return 0, strconv.ErrSyntax
	}
	return n, err
}
