package watch

import (
	"time"

	"mete/internal/source"
)

// A Pace says how often an idle agent asks the vault. The agents share the work, so each
// asks less in a larger fleet, and none asks more of a larger tree. The examples are for
// an Every of a minute.
type Pace struct {
	Every time.Duration
	Peers int
}

// turn is the gap at which the agents between them ask every two seconds.
func (p Pace) turn() time.Duration { return p.fleetRound() / 30 }

// fleetRound is an Every for each agent, or at most a century, so that nothing overflows.
func (p Pace) fleetRound() time.Duration {
	const century = 100 * 365 * 24 * time.Hour
	return time.Duration(min(float64(p.Every)*float64(p.Peers), float64(century)))
}

// Signs is the time between checks of the marker and the seal: a turn, or at most a minute.
func (p Pace) Signs() time.Duration { return min(max(p.turn(), time.Second), p.Every) }

// FirstCalls is how many peers an agent tells of a change that its own check has found. Few agents do find one before
// they are told, and the fewer the rarer their checks are. Together they then reach a good part of the fleet in one round.
func (p Pace) FirstCalls() int {
	const round, most = 400 * time.Millisecond, 100
	return int(min(p.Signs()/round, most))
}

// Round is the time that one agent takes over these pages: for each LIST's worth a turn, or at
// most five minutes. It never goes round more than once in Every.
func (p Pace) Round(pages []source.Page) time.Duration {
	return max(p.Every, time.Duration(weight(pages...)*float64(min(p.turn(), 5*p.Every))))
}

// Distrust is how long a peer goes unheard after a nudge that proved false. However many
// lie, they then cost an agent less than a request in two minutes.
func (p Pace) Distrust() time.Duration { return 2 * p.fleetRound() }

// weight is a cost in S3's LISTs, which give 1,000 entries for the price of a dozen other requests.
func weight(pages ...source.Page) (w float64) {
	for _, p := range pages {
		least := 0.1
		if p.Kind == source.KeysPage {
			least = 1
		}
		w += max(least, float64(p.Entries)/1000)
	}
	return w
}

// Rounds parts a listing's pages into those that list and those of single files. Each
// kind has its own round, so that many of the second do not slow the first.
func Rounds(pages []source.Page) (lists, files []source.Page) {
	for i, p := range pages {
		if p.Kind == source.FilePage {
			return pages[:i], pages[i:]
		}
	}
	return pages, nil
}
