package cli

import (
	"github.com/spf13/pflag"

	"mete/internal/fleet"
	"mete/internal/place"
)

// followerFlags tell a node that is not on the roster what the roster would.
type followerFlags struct {
	join              []string
	region, advertise string
}

func (o *followerFlags) register(f *pflag.FlagSet) {
	f.StringSliceVar(&o.join, "join", nil, "`HOST:PORT` of further nodes for a follower to ask; a name stands for all its addresses, and the flag may be repeated")
	f.StringVar(&o.region, "region", "", "a follower's `place`, as REGION, REGION/ZONE or REGION/ZONE/RACK")
	f.StringVar(&o.advertise, "advertise", "", "the `HOST:PORT` at which others can call this follower (default as they see it)")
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
