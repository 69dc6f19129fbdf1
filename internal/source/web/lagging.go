package web

import (
	"slices"
	"time"

	"mete/internal/dataset"
)

// An HTML index shows each file's time to the minute, in a zone that it does not name. This file works out
// the zone from the answers to HEAD, and so finds the files that a mirror or a cache serves in an older version.
// See journal/bug-lagging-mirror-mixes-releases.md.

// A sighting sets the time that an index shows for a file beside the one that is served.
type sighting struct {
	name       string
	host       any   // that listed it
	shown      int64 // in minutes, as if the zone were UTC
	ahead      int64 // of the served time, in minutes
	redirected bool
}

func sightingOf(listed, served dataset.File, host any, redirected bool) sighting {
	shown := listed.ModTime / int64(time.Minute)
	return sighting{listed.Name, host, shown, shown - served.ModTime/int64(time.Minute), redirected}
}

const hour = 60 // minutes

func (s sighting) fitsAZone() bool {
	// Few servers are in these zones, and many mirrors are filled so much later.
	copiedLater := s.redirected && s.ahead < 0 && (s.ahead > -3*hour || s.ahead%hour != 0)
	return !copiedLater && s.ahead%15 == 0 && s.ahead >= -12*hour && s.ahead <= 14*hour
}

// zones has, for each offset from UTC, the times that an index is known to show in it, in order.
type zones map[int64][]int64

// zonesOf believes the files that the index's own server answers for. If there are none, it believes a mirror that mostly keeps the times.
func zonesOf(all []sighting) zones {
	own, fitting := map[int64]bool{}, 0
	for _, s := range all {
		if s.fitsAZone() {
			if fitting++; !s.redirected {
				own[s.ahead] = true
			}
		}
	}
	z := zones{}
	for _, s := range all {
		if own[s.ahead] || len(own) == 0 && 2*fitting >= len(all) && s.fitsAZone() {
			z[s.ahead] = append(z[s.ahead], s.shown)
		}
	}
	for _, times := range z {
		slices.Sort(times)
	}
	return z
}

func (s sighting) shownAt() time.Time { return time.Unix(s.shown*60, 0).UTC() }

// isNear reports whether any of some sorted times is within an hour of the one that is shown.
func (s sighting) isNear(times []int64) bool {
	i, _ := slices.BinarySearch(times, s.shown-hour+1)
	return i < len(times) && times[i] < s.shown+hour
}

// showOlder reports whether a file is served older than it is listed. An unknown zone is taken for UTC.
func (z zones) showOlder(s sighting) bool {
	at := s.shownAt()
	clocksMayChange := at.Weekday() == time.Sunday && at.Hour() < 5
	for offset, times := range z {
		inForce := s.isNear(times) && !clocksMayChange
		if summerTime := s.ahead == offset+hour && !inForce; s.ahead > offset && !summerTime {
			return true
		}
	}
	return len(z) == 0 && s.ahead > 0
}

// showStale is showOlder for a file that the index's own server answers for. Such a file's zone is believed unless
// another was in force at that time, since countries change their zones. They do so at night.
func (z zones) showStale(s sighting) bool {
	byDay := s.shownAt().Hour() >= 5 && s.shownAt().Hour() < 22
	for offset, times := range z {
		if s.ahead > offset && (!s.fitsAZone() || s.isNear(times) && (byDay || s.ahead != offset+hour)) {
			return true
		}
	}
	return false
}

// laggingAmong names the files that are redirected to older ones.
func laggingAmong(all []sighting) []string {
	return among(all, func(z zones, s sighting) bool { return s.redirected && z.showOlder(s) })
}

// staleAmong names the files that the index's own server has replaced, and still serves from a cache.
func staleAmong(all []sighting) []string {
	own := slices.DeleteFunc(slices.Clone(all), func(s sighting) bool { return s.redirected })
	return among(own, zones.showStale)
}

// among names the files that are older than they are listed. Each host that lists some has zones of its own.
func among(all []sighting, older func(zones, sighting) bool) (names []string) {
	byHost := map[any][]sighting{}
	for _, s := range all {
		byHost[s.host] = append(byHost[s.host], s)
	}
	for _, listed := range byHost {
		z := zonesOf(listed)
		for _, s := range listed {
			if older(z, s) {
				names = append(names, s.name)
			}
		}
	}
	slices.Sort(names)
	return names
}
