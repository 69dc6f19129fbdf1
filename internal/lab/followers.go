package lab

import (
	"cmp"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"mete/internal/fleet"
)

// members is how many of the peers are on the roster.
func (sc *Scenario) members() int { return cmp.Or(sc.Members, sc.Peers) }

// follows reports whether the ith peer is a follower. The members are the first peers of each region, and so are spread over its zones.
func (sc *Scenario) follows(i int) bool {
	region := i * sc.Regions / sc.Peers
	first := (region*sc.Peers + sc.Regions - 1) / sc.Regions
	return sc.Members > 0 && i-first >= (sc.Members+sc.Regions-1-region)/sc.Regions
}

func (r role) place(zones int) string {
	if zones > 1 {
		return fmt.Sprint(regionName(r.region), "/zone", r.zone)
	}
	return regionName(r.region)
}

func (r *run) secretPath() string { return filepath.Join(r.dir, "secret") }

// admitFollowers has the roster trust a secret, if the scenario has followers.
func (r *run) admitFollowers() error {
	if r.Members == 0 {
		return nil
	}
	if err := os.WriteFile(r.secretPath(), []byte(fleet.NewSecret()), 0o600); err != nil {
		return err
	}
	return r.runFleetCommand("trust", "--secret", r.secretPath())
}

// rogueCommand starts the command line of a hostile follower. A group's peers take its tactics in turn, and those of a zone are allies.
func (r *run) rogueCommand(p *peer) []string {
	var allies []string
	for _, other := range r.peers {
		if other.group.Tactics != nil && other.region == p.region && other.zone == p.zone {
			allies = append(allies, other.host.Addr)
		}
	}
	turn := len(slices.DeleteFunc(slices.Clone(r.peers[:slices.Index(r.peers, p)]), func(other *peer) bool { return other.group != p.group }))
	return []string{cmp.Or(r.Lab, r.Program), "rogue", "--tactic", p.group.Tactics[turn%len(p.group.Tactics)], "--allies", strings.Join(allies, ",")}
}
