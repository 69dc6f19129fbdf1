package protocol

import (
	"slices"
	"testing"
	"time"

	"mete/internal/job"
	"mete/internal/wire"
)

// The only link that has ever delivered is the quickest, and so looks reliable however slow it is.
func TestAnUntriedLinkIsAskedForWhatTheOnlyTriedOneSitsOn(t *testing.T) {
	r := newRig(t, job.Crash, 8, 64, nil)
	slowID, untriedID := r.join(1), r.join(2)
	slow, untried := r.mesh.byID[slowID], r.mesh.byID[untriedID]
	const piece = 5
	slow.flow.latency, r.pulls.quickest = time.Minute, time.Minute
	slow.flow.requests = []request{{piece: piece}}
	untried.have.Add(piece)
	r.hints.starving, r.hints.stall = true, 2

	if !slices.Contains(r.rescue(untried, nil, 1), piece) {
		t.Error("the untried link is not asked")
	}
	untried.flow.latency = 2 * time.Minute
	if picks := r.rescue(untried, nil, 1); len(picks) > 0 {
		t.Errorf("a link that has proved slower is asked for %v", picks)
	}
}

// The neighbour answers so late that its note is no longer awaited, and an
// honest one offers each note only once on a link.
func TestAStalledPeerEndsALinkWhoseNotesItSkipped(t *testing.T) {
	r := newRig(t, job.Quorum, 8, 64, nil)
	late, other := r.join(1), r.join(2)
	c := r.as(3).SignClaims([]wire.Claim{{Piece: 0, Root: r.job.Root(0, r.piece(0))}})
	r.say(late, &wire.Offer{IDs: []wire.NoteID{c.ID}})
	r.run(longestWait+time.Second, func() {
		r.allAlive(late)
		r.allAlive(other)
	})
	r.say(late, c)
	if !r.needs(c.ID) || !r.desperate() {
		t.Fatal("the peer should have stalled without the note")
	}
	if r.open[late] {
		t.Error("the link stays open, so the note is never offered again")
	}
	if !r.open[other] {
		t.Error("a link that nothing was skipped on is ended too")
	}
}

// Liars that head a peer's rings can make it drop the links behind them, by turning thin and back.
func TestInALongStallEachLinkIsKeptInTurn(t *testing.T) {
	r := newRig(t, job.Quorum, 9, 64, nil)
	r.answerDials()
	leased := map[int]bool{}
	r.run(3*time.Minute, func() {
		for _, l := range slices.Clone(r.mesh.links) {
			if r.allAlive(l.id); r.now > time.Minute && r.now < r.mesh.contacts[l.peer].leased {
				leased[l.peer] = true
			}
		}
	})
	if len(leased) != 8 {
		t.Errorf("of its eight fellows, only links to %v were safe from the rings", leased)
	}
}

// The importer falls silent for longer than a patience, but not for so long that its link times out.
func TestAPeerThatIsStalledOrDoneKeepsItsLinkToASuspectImporter(t *testing.T) {
	const peers, importer = 16, 8
	for state, kept := range map[string]bool{"reading": false, "stalled": true, "done": true} {
		r := newRig(t, job.Crash, peers, 64, func(cfg *Config) {
			cfg.Patience = 2 * time.Second
			for peer := importer; peer < peers; peer++ {
				cfg.Members[peer].Region = "abroad"
			}
		})
		r.slowVault = state == "reading"
		if state == "done" {
			r.restartWithAll()
		}
		r.answerDials()
		r.run(6*time.Second, func() {
			for _, l := range slices.Clone(r.mesh.links) {
				r.allAlive(l.id)
			}
		})
		export := r.mesh.contacts[importer].out
		if export == nil {
			t.Fatal("the importer was never dialled")
		}
		if signed := r.notes.farewells[0] != nil; signed != (state == "done") {
			t.Fatalf("%s: it has signed its farewell: %t", state, signed)
		}
		r.run(linkTimeout/2, func() {
			ages := make([]byte, peers)
			ages[importer] = unknownAge
			for _, l := range slices.Clone(r.mesh.links) {
				if l != export {
					r.say(l.id, &wire.Pulse{Clock: r.now.Microseconds(), Ages: ages})
				}
			}
		})
		if !r.hints.suspect[importer] || r.desperate() != (state == "stalled") {
			t.Fatalf("%s: it suspects the importer: %t; it is desperate: %t", state, r.hints.suspect[importer], r.desperate())
		}
		if export.closed == kept {
			t.Errorf("%s: the link to the importer is closed: %t", state, export.closed)
		}
	}
}
