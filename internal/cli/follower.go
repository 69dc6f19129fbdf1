package cli

import (
	"github.com/spf13/pflag"

	"mete/internal/fleet"
	"mete/internal/place"
	"mete/internal/wire"
)

// followerFlags tell a node that is not on the roster what the roster would.
type followerFlags struct {
	join              []string
	region, advertise string
}

func (o *followerFlags) register(f *pflag.FlagSet) {
	f.StringSliceVar(&o.join, "join", nil, "the `HOST:PORT` of a node that introduces this node to the fleet; a DNS name stands for all its addresses; may be repeated")
	f.StringVar(&o.region, "region", "", "this node's `place`, as REGION, REGION/ZONE or REGION/ZONE/RACK, if the node is not on a roster")
	f.StringVar(&o.advertise, "advertise", "", "the `HOST:PORT` at which peers can call this node, if the node is not on a roster (default the address that peers see)")
}

func (o *followerFlags) check(offRoster bool) error {
	if !offRoster && (len(o.join) > 0 || o.region+o.advertise != "") {
		return usagef("--join, --region and --advertise need --secret or --cert; a member's address and place are on the roster")
	}
	for _, addr := range o.join {
		if err := fleet.CheckAddress(addr); err != nil {
			return usagef("--join: %w", err)
		}
	}
	if err := fleet.CheckAddress(o.advertise); err != nil && o.advertise != "" {
		return usagef("--advertise: %w", err)
	}
	if err := fleet.CheckPlace(place.Parse(o.region)); err != nil && o.region != "" {
		return usagef("--region: %w", err)
	}
	return nil
}

// checkSeats checks the flags of a fleet that has no roster.
func (p *peerFlags) checkSeats() error {
	switch seated := p.fleet == "" && p.offRoster(); {
	case !seated && p.members != 0:
		return usagef("--members goes with --join and --secret, in place of --fleet")
	case !seated:
		return nil
	case p.cert != "":
		return usagef("--cert needs the --fleet that trusts its authority")
	case len(p.follower.join) == 0:
		return usagef("--secret needs --fleet, or else --join and --members")
	}
	return checkMembers(p.members, p.faults)
}

func checkMembers(members int, faults string) error {
	switch {
	case members < 1 || members > wire.MaxSeats:
		return usagef("with no --fleet, give --members, the number of nodes that share the reads, from 1 to %d", wire.MaxSeats)
	case faults != "crash":
		return usagef("with no --fleet, every holder of the secret is trusted, so give --faults crash; nodes that may lie need a roster, from 'mete fleet init'")
	}
	return nil
}
