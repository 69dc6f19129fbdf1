package stage

import (
	"errors"
	"fmt"
	"net/netip"
	"regexp"
	"strconv"
	"strings"
	"unicode"

	"mete/internal/fleet"
)

// MaxHosts is the most hosts of one run. Each has a launcher process on this machine, and a seat on the roster.
const MaxHosts = 1000

const (
	defaultPlace = "cluster"
	maxExpanded  = 512 // bytes of one host, with its login and place
)

var errTooMany = fmt.Errorf("there are more than %d hosts; stage them in several runs", MaxHosts)

// A Host is a machine that is to have a copy.
type Host struct {
	Name    string // as the launcher knows it, perhaps as USER@HOST
	Place   string // REGION[/ZONE[/RACK]]
	Address string // the name or IP address by which the other hosts should reach it
}

// peer returns the host's line in a roster, but for its key.
func (h Host) peer(hostPort string) (fleet.Peer, error) {
	name := h.Name[strings.LastIndex(h.Name, "@")+1:]
	if ip, err := netip.ParseAddr(name); err == nil && ip.Is6() {
		name = strings.ReplaceAll(ip.StringExpanded(), ":", "-")
	}
	return fleet.NewPeer(name, hostPort, h.Place)
}

var (
	login    = regexp.MustCompile(`^\w[\w.@-]*$`)
	comment  = regexp.MustCompile(`#[^\r\n]*`)
	mpiSlots = regexp.MustCompile(`[ \t](max[_-])?slots[ \t]*=[ \t]*\d+\b`)
)

// ParseHosts reads a list such as "n[1-3,07],ada@gpu=eu/b", whose items are parted by commas or white space.
// The list may be a scheduler's host file: comments and MPI's counts of slots are ignored, and so is a host that is repeated exactly.
// No name that it returns has a meaning to a shell, or can pass for an option.
func ParseHosts(list string) ([]Host, error) {
	var hosts []Host
	seen, items := map[string]Host{}, map[string]bool{}
	list = mpiSlots.ReplaceAllString(comment.ReplaceAllString(strings.TrimPrefix(list, "\ufeff"), ""), " ")
	for _, item := range splitItems(list) {
		if items[item] {
			continue
		}
		items[item] = true
		words, err := expand(item, MaxHosts-len(hosts))
		if err != nil {
			return nil, fmt.Errorf("%.80q: %w", item, err)
		}
		for _, word := range words {
			name, place, placed := strings.Cut(word, "=")
			if !placed {
				place = defaultPlace
			}
			at := strings.LastIndex(name, "@")
			if at >= 0 && !login.MatchString(name[:at]) {
				return nil, fmt.Errorf("%q cannot be a user's name", name[:at])
			}
			h := Host{Name: name, Place: place, Address: name[at+1:]}
			p, err := h.peer("any:1")
			if err != nil {
				return nil, err
			} else if first, repeated := seen[strings.ToLower(p.Name)]; repeated && first == h {
				continue
			} else if repeated {
				return nil, fmt.Errorf("%s is named twice, in different ways", h.Address)
			}
			seen[strings.ToLower(p.Name)] = h
			hosts = append(hosts, h)
		}
	}
	if len(hosts) == 0 {
		return nil, errors.New("no host is named")
	}
	return hosts, nil
}

// splitItems cuts a list at the commas and spaces that are outside brackets.
func splitItems(list string) (items []string) {
	start, inside := 0, false
	for i, c := range list {
		if c == '[' || c == ']' {
			inside = c == '['
		} else if !inside && (c == ',' || c <= ' ' && unicode.IsSpace(c)) {
			if i > start {
				items = append(items, list[start:i])
			}
			start = i + 1
		}
	}
	if start < len(list) {
		items = append(items, list[start:])
	}
	return items
}

// expand spells out each range in an item, unless that makes more than room words.
func expand(item string, room int) ([]string, error) {
	words := []string{""}
	for item != "" {
		text, rest, ranged := strings.Cut(item, "[")
		numbers := []string{""}
		if item = ""; ranged {
			ranges, after, closed := strings.Cut(rest, "]")
			if !closed {
				return nil, errors.New("a [ lacks its ]")
			}
			var err error
			if numbers, err = expandRanges(ranges); err != nil {
				return nil, err
			}
			item = after
		}
		if len(words)*len(numbers) > room {
			return nil, errTooMany
		}
		var longer []string
		for _, word := range words {
			for _, number := range numbers {
				if len(word)+len(text)+len(number) > maxExpanded {
					return nil, errors.New("the name is too long")
				}
				longer = append(longer, word+text+number)
			}
		}
		words = longer
	}
	return words, nil
}

// expandRanges spells out "1-3,08-10". As in Slurm, a range's first number sets its least width.
func expandRanges(ranges string) (numbers []string, err error) {
	for r := range strings.SplitSeq(ranges, ",") {
		from, to, spans := strings.Cut(r, "-")
		if !spans {
			to = from
		}
		first, errFirst := strconv.ParseUint(from, 10, 63)
		last, errLast := strconv.ParseUint(to, 10, 63)
		if errFirst != nil || errLast != nil || last < first || len(from) > maxExpanded {
			return nil, fmt.Errorf("%.40q is not a number, or a rising range such as 1-40", r)
		} else if last-first >= uint64(MaxHosts-len(numbers)) {
			return nil, errTooMany
		}
		for n := first; n <= last; n++ {
			numbers = append(numbers, fmt.Sprintf("%0*d", len(from), n))
		}
	}
	return numbers, nil
}
