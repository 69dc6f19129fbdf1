package lab

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"mete/internal/lab/relay"
)

// An action is what a step can do, to the peers that it names.
type action func(r *run, who []*peer) error

var actions = map[string]action{
	"wait": func(*run, []*peer) error { return nil }, // for one group's progress, before a step for another

	"start":  toEach((*peer).start), // also a late join, and a restart
	"kill":   toEach(surely((*peer).kill)),
	"pause":  toEach(surely((*peer).pause)),
	"resume": toEach(surely((*peer).resume)),

	"wipe":     toEach((*peer).wipe),
	"snapshot": toEach((*peer).takeSnapshot),
	"restore":  toEach((*peer).restore),
	"corrupt":  damage(flipBits),
	"truncate": damage(cutShort),

	"cut":    cut(relay.BothWays),
	"mute":   cut(relay.Outgoing),
	"deafen": cut(relay.Incoming),
	"heal":   func(r *run, who []*peer) error { r.network.Heal(hosts(who)); return nil },

	"vault-down": func(r *run, _ []*peer) error { r.vault.SetOutage(true); return nil },
	"vault-up":   func(r *run, _ []*peer) error { r.vault.SetOutage(false); return nil },
}

func toEach(do func(*peer) error) action {
	return func(_ *run, who []*peer) error { return inParallel(who, do) }
}

func surely(do func(*peer)) func(*peer) error {
	return func(p *peer) error { do(p); return nil }
}

func inParallel(peers []*peer, do func(*peer) error) error {
	var workers errgroup.Group
	workers.SetLimit(64)
	for _, p := range peers {
		workers.Go(func() error { return do(p) })
	}
	return workers.Wait()
}

func damage(spoil func(*os.File, int64, *rand.Rand) error) action {
	return func(r *run, who []*peer) error {
		return inParallel(who, func(p *peer) error {
			return p.damage(rand.New(rand.NewPCG(r.Seed, nameHash(p.name)+uint64(p.starts))), spoil)
		})
	}
}

func cut(stops relay.Direction) action {
	return func(r *run, who []*peer) error { r.network.Cut(hosts(who), stops); return nil }
}

func hosts(peers []*peer) (list []*relay.Host) {
	for _, p := range peers {
		list = append(list, p.host)
	}
	return list
}

// check is given the names that Who may use.
func (s Step) check(names map[string]bool) error {
	if actions[s.Do] == nil {
		return fmt.Errorf("cannot do %q; choose from %s", s.Do, strings.Join(slices.Sorted(maps.Keys(actions)), ", "))
	}
	if (len(s.Who) == 0) != strings.HasPrefix(s.Do, "vault-") {
		return errors.New(`a step for peers needs a "who", and one for the vault takes none`)
	}
	if s.AfterSaved < 0 || s.AfterSaved > 1 || s.AfterSaved > 0 && len(s.Who) == 0 {
		return errors.New(`after_saved is a fraction of what the peers in "who" must save`)
	}
	if (s.Busiest != 0 || s.By != "") && (s.Busiest <= 0 || s.Busiest > 1 || measures[s.By] == nil) {
		return errors.New(`busiest is a fraction of the peers in "who", and goes with a "by" of "uploads" or "imports"`)
	}
	for _, name := range s.Who {
		if !names[name] {
			return fmt.Errorf("%q is none of %s", name, strings.Join(slices.Sorted(maps.Keys(names)), ", "))
		}
	}
	return nil
}

// takeSteps takes the steps that are due.
func (r *run) takeSteps() error {
	for len(r.taken) < len(r.Timeline) {
		step := r.Timeline[len(r.taken)]
		if time.Since(r.began) < time.Duration(step.At) {
			break
		}
		who := slices.DeleteFunc(slices.Clone(r.peers), func(p *peer) bool { return !p.among(step.Who) || p.group.attacks() })
		if step.AfterSaved > 0 && !r.haveSaved(who, step.AfterSaved) {
			break
		}
		if step.Busiest > 0 {
			who = busiest(who, step.Busiest, measures[step.By])
		}
		taken := TakenStep{Seconds: time.Since(r.began).Seconds(), Do: step.Do}
		for _, p := range who {
			p.disturbed = p.disturbed || step.Do != "wait"
			taken.Peers = append(taken.Peers, p.name)
		}
		if err := actions[step.Do](r, who); err != nil {
			return fmt.Errorf("%s %s: %w", step.Do, strings.Join(step.Who, ", "), err)
		}
		r.taken = append(r.taken, taken)
	}
	return nil
}

var measures = map[string]func(*relay.Host) int64{"uploads": (*relay.Host).Sent, "imports": (*relay.Host).Imported}

// busiest returns the fraction of peers, at least one, that have carried most.
func busiest(peers []*peer, fraction float64, measure func(*relay.Host) int64) []*peer {
	carried := map[*peer]int64{} // the counts move while they are sorted
	for _, p := range peers {
		carried[p] = measure(p.host)
	}
	slices.SortStableFunc(peers, func(a, b *peer) int { return cmp.Compare(carried[b], carried[a]) })
	return peers[:min(max(int(math.Round(fraction*float64(len(peers)))), 1), len(peers))]
}

func (r *run) haveSaved(who []*peer, fraction float64) bool {
	var saved uint
	for _, p := range who {
		saved += p.witness.savedSoFar().Count()
	}
	return float64(saved) >= fraction*float64(r.truth.chunks)*float64(len(who))
}

// A TakenStep is a step as it happened.
type TakenStep struct {
	Seconds float64  `json:"seconds"`
	Do      string   `json:"do"`
	Peers   []string `json:"peers,omitempty"`
}

func (s TakenStep) String() string {
	if len(s.Peers) > 6 {
		return fmt.Sprintf("%s %d peers", s.Do, len(s.Peers))
	}
	return strings.TrimSpace(s.Do + " " + strings.Join(s.Peers, ", "))
}
