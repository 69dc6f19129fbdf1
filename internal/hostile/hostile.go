// Package hostile makes peers that attack the fleet, for the simulator and the lab.
//
// A liar is an honest core behind a mask. The core keeps its links and learns the
// truth as any peer would; the mask rewrites, drops and invents what passes
// between it and the world. Like the core it has no clock and no goroutines, so
// a seed replays it. Allies never talk: they derive one plan from the job.
//
//	liar.go     the mask, and the hooks that a behaviour may set
//	forge.go    signing and serving what the vault never held
//	plan.go     which pieces and victims the allies pick
//	starve.go   wasting the time of others
//	flood.go    wasting their memory, processors and reads
//	guise.go    misstating its own links, progress and clock
//	endorse.go  misleading a peer that is behind about what the finished ones found
//	sockets.go  attacks below the protocol, which only the lab can stage
package hostile

import (
	"fmt"
	"slices"
	"strings"

	"mete/internal/protocol"
)

// Mixed stands for two behaviours that each liar draws for itself.
const Mixed = "mixed"

type behaviour struct {
	name, about string
	adopt       func(*liar)
}

var behaviours = []behaviour{
	{"flip-bit", "flips one bit in a few of the pieces that it reads, and signs that", flipBit},
	{"forge-all", "forges every piece that it signs or serves, as its allies do", forgeAll},
	{"collude", "forges the pieces whose first readers hold the most allies, ahead of all honest readers", collude},
	{"one-at-a-time", "spends as few allies as it can on each depth of the checksum rule", oneAtATime},
	{"single-victim", "shows its forgeries to one peer only", singleVictim},
	{"equivocate", "signs the truth for half of the fleet, and forgeries for the rest", equivocate},
	{"never-open", "signs forgeries, and never shows what lies under them", neverOpen},
	{"sleeper", "is honest until it holds most of the data, and then forges or takes up its other behaviours", sleeper},
	{"wrong-bytes", "signs true hashes, and serves wrong bytes", wrongBytes},
	{"wrong-shape", "serves pieces under the wrong index, too short or too long", wrongShape},
	{"replay", "passes off claims and farewells that were signed for another job", replay},
	{"accuse", "accuses honest peers of forgery, and says that the seal is wrong", accuse},
	{"silent", "signs nothing, but gossips that it and everyone else is alive", silent},
	{"leech", "takes every piece and gives none", leech},
	{"withhold", "offers every piece and delivers none", withhold},
	{"trickle", "offers every piece, and delivers just often enough to be waited for", trickle},
	{"tease", "offers every piece, and withdraws and renews each offer just before it is given up on", tease},
	{"drop-relay", "offers the notes of others and never hands them over", dropRelay},
	{"alter-relay", "alters the notes that it passes on", alterRelay},
	{"surround", "crowds one victim with its allies, and withholds from it", surround},
	{"capture-region", "does the same to every peer in the victim's region", captureRegion},
	{"flood-messages", "sends requests, offers and complaints without end", floodMessages},
	{"flood-claims", "signs a root of its own for every piece", floodClaims},
	{"flood-links", "dials, promises and hangs up, over and over", floodLinks},
}

// Names lists the behaviours that Wrap knows, but for Mixed, the Guises and the Endorsers.
func Names() []string { return names(behaviours) }

func names(list []behaviour) (names []string) {
	for _, b := range list {
		names = append(names, b.name)
	}
	return names
}

// Help describes every behaviour, a line each.
func Help() string {
	var text strings.Builder
	for _, b := range behaviours {
		fmt.Fprintf(&text, "  %-15s %s\n", b.name, b.about)
	}
	fmt.Fprintf(&text, "  %-15s %s\n", Mixed, "two of the above, drawn by each liar for itself")
	for _, g := range slices.Concat(guises, endorsers) {
		fmt.Fprintf(&text, "  %-15s %s\n", g.name, g.about)
	}
	for _, r := range raids {
		fmt.Fprintf(&text, "  %-15s %s\n", r.name, r.about)
	}
	return text.String()
}

var known = slices.Concat(behaviours, guises, endorsers)

func find(name string) int {
	return slices.IndexFunc(known, func(b behaviour) bool { return b.name == name })
}

// Wrap turns the honest core that was made from cfg into a liar. allies are the
// roster indexes of all the liars. It panics if a name is unknown.
//
// Besides what the core does, a liar may Read pieces, and Load those it has stored.
// It never says Fail or FleetDone, and so never leaves.
func Wrap(names []string, allies []int, cfg protocol.Config, honest protocol.Machine) protocol.Machine {
	l := newLiar(allies, cfg, honest)
	for _, name := range names {
		if name == Mixed {
			draw := l.own("behaviours").Perm(len(behaviours))
			behaviours[draw[0]].adopt(l)
			behaviours[draw[1]].adopt(l)
		} else if at := find(name); at >= 0 {
			known[at].adopt(l)
		} else {
			panic("hostile: no behaviour is called " + name)
		}
	}
	return l
}
