package sim

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"mete/internal/place"
)

// place returns where a peer stands.
func (c *Config) place(peer int) place.Place {
	if c.Places != nil {
		return c.Places[peer]
	}
	return placeAt(peer%c.Regions, peer/c.Regions%c.Zones)
}

func placeAt(region, zone int) place.Place {
	return place.Place{Region: fmt.Sprint("r", region), Zone: fmt.Sprint("z", zone)}
}

// inRacks fills each zone's racks with so many peers, and gives the racks uplinks so many times too narrow.
func (c *Config) inRacks(size int, oversubscribed float64) {
	places, filled := make([]place.Place, c.nodes()), map[place.Place]int{}
	for peer := range places {
		zone := c.place(peer)
		places[peer] = zone
		places[peer].Rack = fmt.Sprint("k", filled[zone]/size)
		filled[zone]++
	}
	c.Places, c.RackRate = places, c.LinkRate*max(float64(size)/oversubscribed, 1)
}

// A rack is the uplink that some hosts share.
type rack struct {
	free time.Duration // when it will have sent all that is queued
}

// leaveRack queues the bytes of a piece at the uplink of its sender's rack, if they pass there,
// and returns how long they take to get through. Messages overtake pieces, as on a host's own uplink.
func (w *World) leaveRack(from, to *host, bytes int) time.Duration {
	if w.cfg.RackRate == 0 || from.place.Rack == "" || from.rack == to.rack || from.Liar {
		return 0
	}
	from.rack.free = max(from.rack.free, w.now) + time.Duration(float64(bytes)/w.cfg.RackRate*float64(time.Second))
	return from.rack.free - w.now
}

// countCrossing bills received bytes to the widest border that they crossed.
func (h *host) countCrossing(from *host, bytes int) {
	switch {
	case from.place.Region != h.place.Region:
		h.FarBytes += int64(bytes)
	case from.place.Zone != h.place.Zone:
		h.ZoneBytes += int64(bytes)
	case from.rack != h.rack:
		h.RackBytes += int64(bytes)
	}
}

// DrawPlaces is Draw for a fleet in uneven regions, zones and racks, whole ones of which may fail for a while.
// Under 64 peers it lowers the sizes at which places count, so that a cheap night has sites and racks too.
func DrawPlaces(seed uint64, fleet int) Config {
	d := dice{rand.New(stream(seed, "places"))}
	if peers := 8 + d.IntN(17); fleet == 0 {
		fleet = peers
	}
	c := Draw(seed, fleet)
	rackSize := 8 + d.IntN(8)
	if c.Peers < 64 {
		c.Sizes, rackSize = place.Sizes{Region: 4, Zone: 1 + d.IntN(3), Rack: 2}, 2+d.IntN(5)
	}
	c.Regions, c.Zones = oneOf(d, 1, 2, 2, 3), oneOf(d, 1, 2, 3, 3, 4)
	skewed := func(n int) int { return min(d.IntN(n), d.IntN(2*n)) }
	for range c.Peers {
		c.Places = append(c.Places, placeAt(skewed(c.Regions), skewed(c.Zones)))
	}
	if !d.oneIn(3) {
		c.inRacks(rackSize, oneOf(d, 1, 2, 5.0))
	}
	for range d.IntN(3) {
		struck, wholeZone := oneOf(d, c.Places...), d.oneIn(2)
		spared := func(peer int) bool {
			return c.Places[peer].WholeZone() != struck.WholeZone() || !wholeZone && c.Places[peer] != struck
		}
		c.Faults = append(c.Faults, Fault{Kind: oneOf(d, Kill, PowerLoss, Pause, Partition, Deaf, Mute),
			At: d.upTo(5 * time.Second), For: d.upTo(20 * time.Second), Peers: slices.DeleteFunc(first(c.Peers), spared)})
	}
	return c
}
