package status

import (
	"errors"
	"math/big"
	"regexp"
	"strings"
)

// A Tolerance is how many nodes a wait can do without: a count, or a percentage of the fleet that is rounded down. It is a flag's value.
type Tolerance string

var tolerancePattern = regexp.MustCompile(`^([0-9]{1,9}|([0-9]{1,2}(\.[0-9]{1,9})?|100)%)$`)

// Set checks and takes a tolerance.
func (t *Tolerance) Set(text string) error {
	if !tolerancePattern.MatchString(text) {
		return errors.New("give a number of nodes, such as 5, or a share of the fleet, such as 1%")
	}
	*t = Tolerance(text)
	return nil
}

func (t *Tolerance) String() string { return string(*t) }

// Type names the value in a command's help.
func (t *Tolerance) Type() string { return "N" }

// of returns the number of nodes, in a fleet of this size. The arithmetic is exact, since 29% of 100 must be 29.
func (t Tolerance) of(size int) int {
	number, share := strings.CutSuffix(string(t), "%")
	nodes, ok := new(big.Rat).SetString(number)
	if !ok {
		return 0
	} else if share {
		nodes.Mul(nodes, big.NewRat(int64(size), 100))
	}
	return int(new(big.Int).Quo(nodes.Num(), nodes.Denom()).Int64())
}
