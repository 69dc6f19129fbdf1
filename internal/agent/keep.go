package agent

import (
	"errors"
	"fmt"
	"math"
	"strconv"
	"strings"
	"time"
)

// Keep says which versions an agent keeps. It is a pflag.Value, written as in "3", "14d" or "3,14d".
type Keep struct {
	Count int           // of releases, the one in use included
	Age   time.Duration // also keeps each version that Current left this recently; 0 if there is none
}

// DefaultKeep lets a job that holds nothing run for a day, however many releases come.
var DefaultKeep = Keep{3, day}

const day = 24 * time.Hour

var errKeep = errors.New("give a count above 0, an age such as 36h, 14d or 2w, or both, as in 3,14d")

// Set parses a count, an age, or both. An age alone has the count 1.
func (k *Keep) Set(text string) error {
	var parsed Keep
	for part := range strings.SplitSeq(text, ",") {
		part = strings.TrimSpace(part)
		if count, err := strconv.Atoi(part); err == nil && count > 0 && parsed.Count == 0 {
			parsed.Count = count
		} else if age := parseAge(part); age > 0 && parsed.Age == 0 {
			parsed.Age = age
		} else {
			return errKeep
		}
	}
	*k = Keep{max(parsed.Count, 1), parsed.Age}
	return nil
}

// parseAge is time.ParseDuration with days and weeks. It returns 0 for anything else.
func parseAge(text string) time.Duration {
	hours := time.Duration(1)
	if number, ok := strings.CutSuffix(text, "d"); ok {
		text, hours = number+"h", 24
	} else if number, ok := strings.CutSuffix(text, "w"); ok {
		text, hours = number+"h", 7*24
	}
	age, err := time.ParseDuration(text)
	if err != nil || age <= 0 || age > math.MaxInt64/hours || hours > 1 && strings.ContainsAny(text[:len(text)-1], "hms") {
		return 0
	}
	return age * hours
}

func (k *Keep) String() string {
	switch {
	case k.Age == 0:
		return strconv.Itoa(k.Count)
	case k.Age%day == 0:
		return fmt.Sprintf("%d,%dd", k.Count, k.Age/day)
	}
	return fmt.Sprintf("%d,%v", k.Count, k.Age)
}

// Type names the value in a flag's help.
func (*Keep) Type() string { return "keep" }
