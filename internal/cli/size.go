package cli

import (
	"errors"
	"math"
	"regexp"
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
	if err != nil {
		return err
	} else if n > math.MaxInt {
		return errNoSize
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
	if err != nil {
		return err
	} else if n > 1<<50 {
		return errNoSize
	}
	*r = byteRate(n)
	return nil
}

var (
	errNoSize = errors.New("write a number of bytes, such as 10000, 50MB or 1.5GiB")

	groupedDigits = regexp.MustCompile(`^[1-9]\d{0,2}(,\d{3})+(\.\d+)?[^\d,.]*$`)
	unitOfBits    = regexp.MustCompile(`([KMGTPE]i?b|(?i:bits?|bit/s|bps))\s*$`)
)

// parseBytes reads a size, and refuses whatever could have been meant as another: a decimal comma, a unit of bits,
// and a fraction that lacks its unit or would pass for 0.
func parseBytes(text string) (int64, error) {
	if strings.Contains(text, ",") && !groupedDigits.MatchString(text) {
		return 0, errors.New("write a fraction with a point, as in 1.5MB")
	} else if unitOfBits.MatchString(text) {
		return 0, errors.New("sizes are in bytes, not bits; for 100 megabits write 12.5MB")
	}
	n, err := humanize.ParseBytes(text)
	exact, hasUnit := strconv.ParseFloat(text, 64)
	if err != nil || n > math.MaxInt64/2 || hasUnit == nil && exact != float64(n) || n == 0 && strings.ContainsAny(text, "123456789") {
		return 0, errNoSize
	}
	return int64(n), nil
}
