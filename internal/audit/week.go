package audit

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"time"
)

// A Turn is a night or two of a week, and what befalls the fleet in them.
type Turn struct {
	Kind string
	Peer int           // to whom, unless it is to all
	For  time.Duration // how long a process that is to be stopped runs, or how late Peer starts
}

const (
	wrongCommand     = "wrong-command"
	twoChanges       = "two-changes"
	rotBetweenNights = "rot-between-nights"
	restoredBackup   = "restored-backup"
	wipedRerun       = "wiped-rerun"
)

// mistaken is the name under which a wrong command goes to the vault, which gives it no data.
const mistaken = "mistaken"

// Turns lists the kinds of Turn. The first two need no night before them.
func Turns() []string {
	return []string{wrongCommand, twoChanges, rotBetweenNights, restoredBackup, wipedRerun}
}

// DrawWeek makes a fleet that syncs a changing tree night after night, and meets every kind of Turn.
// The seed's last digit gives the rule. Liars are declared, but none lies.
func DrawWeek(seed uint64) Night {
	d := dice{rand.New(rand.NewPCG(seed, 8))}
	peers := pick(d, 4, 8, 12)
	n := Night{Seed: seed, Rule: rules[seed%10], Beta: 0.25, Liars: 0.25, Chunks: peers * (40 + d.IntN(40)), ChunkSize: pick(d, 512, 1000),
		Patience: pick(d, 0, time.Second, 2*time.Second, 8*time.Second), Busy: 6 * time.Second, Peers: make([]Role, peers)}
	if n.Rule == "direct" {
		n.Beta, n.Liars = 0.5, 0.5
	}
	kinds, first := Turns(), d.IntN(2)
	kinds[0], kinds[first] = kinds[first], kinds[0]
	d.Shuffle(len(kinds)-1, func(i, j int) { kinds[i+1], kinds[j+1] = kinds[j+1], kinds[i+1] })
	for _, kind := range kinds {
		turn := Turn{kind, d.IntN(peers), pick(d, d.upTo(200*time.Millisecond), d.upTo(3*time.Second))}
		if kind == restoredBackup || kind == wipedRerun {
			turn.For = 5*time.Second + d.upTo(15*time.Second)
		}
		if kind == rotBetweenNights {
			n.Peers[turn.Peer].Overlaid = true
		}
		n.Week = append(n.Week, turn)
	}
	for range 2 {
		n.Mishaps = append(n.Mishaps, Mishap{Kind: pick(d, "vault-outage", "vault-flaky"), After: d.upTo(time.Minute), For: d.upTo(5 * time.Second)})
	}
	return n
}

// A week is a stage on which the audit plays the operator. Its methods do nothing more once one has failed.
type week struct {
	*stage
	ctx   context.Context
	dice  dice
	fleet []*Watcher
	err   error

	overlaid bool // the folder that is to rot
}

// errStranded ends a week early. The record says who was not done, so it is the checker that objects.
var errStranded = errors.New("a night did not end")

func (s *stage) playWeek(ctx context.Context) error {
	w := &week{stage: s, ctx: ctx, dice: dice{rand.New(rand.NewPCG(s.Seed, 9))}}
	for peer, role := range s.Peers {
		watcher, err := s.watcher(peer)
		if err != nil {
			return err
		}
		w.fleet = append(w.fleet, watcher)
		if role.Overlaid {
			if unmount, err := mountOverlay(watcher.Folder); err == nil {
				w.overlaid = true
				defer unmount()
			}
		}
	}
	defer w.stopAll()
	s.throttle(1)
	for _, m := range s.Mishaps {
		go s.befall(ctx, m)
	}
	for _, turn := range s.Week {
		w.take(turn)
	}
	if w.err == errStranded {
		return ctx.Err()
	}
	return cmp.Or(w.err, ctx.Err())
}

func (w *week) take(t Turn) {
	peer := w.fleet[t.Peer]
	switch t.Kind {
	case wrongCommand:
		w.begin()
		for slip, p := range w.dice.Perm(len(w.fleet))[:slips] {
			w.stop(p)
			w.mistake(p, slip, t.For)
			w.launch(p)
		}
		w.vault.withhold()
	case twoChanges:
		w.begin()
		// The second job can never be finished, and under a seal it cannot even get its table.
		w.change()
		w.vault.withhold(w.Chunks-1, w.Chunks)
		w.restartAll(t.For)
		sleep(w.ctx, t.For)
		w.change()
		w.vault.withhold()
		w.restartAll(t.For)
	case rotBetweenNights:
		w.do(func() error {
			peer.note(Entry{Kind: Damaged})
			unseen, err := flipUnseen(filepath.Join(peer.out(), peer.Data.files[0].name), w.dice.Rand)
			if !unseen || !w.overlaid { // it then counts only as the plainer fault
				t.Kind = "rotten-disk"
			}
			return err
		})
		w.change()
		w.restartAll(0)
	case restoredBackup:
		w.do(func() error { peer.note(Entry{Kind: Copied}); return copyFolder(peer.Folder, peer.Folder+".old") })
		w.change()
		w.restartAll(0)
		w.finish()
		w.do(func() error { peer.note(Entry{Kind: RolledBack}); return copyFolder(peer.Folder+".old", peer.Folder) })
		w.rerun(t.Peer, t.For)
	case wipedRerun:
		w.do(func() error { peer.note(Entry{Kind: Damaged}); return empty(peer.Folder) })
		w.rerun(t.Peer, t.For)
	}
	w.do(func() error { w.vault.Note(Entry{Kind: Fault, Text: t.Kind}); return nil })
	w.finish()
}

func (w *week) do(step func() error) {
	if w.err == nil && w.ctx.Err() == nil {
		w.err = step()
	}
}

// change publishes the next version, and draws a new seed for it.
func (w *week) change() {
	w.do(func() error {
		data, _ := w.vault.version()
		data = data.next()
		seal, err := w.vouch(data)
		w.vault.publish(data, seal)
		w.seed = fleetSeed(w.dice.Uint64())
		return err
	})
}

// listChecksums writes a new file, so that no process that is starting finds half of one.
func (s *stage) listChecksums(data Dataset) error {
	var list []byte
	for _, f := range data.files {
		list = fmt.Appendf(list, "%x  %s\n", sha256.Sum256(f.bytes), f.name)
	}
	s.checksums = s.path(data.SHA256()[:8] + ".sha256")
	return os.WriteFile(s.checksums, list, 0o644)
}

// begin starts a sync that cannot end, and returns when each peer has had time to save something.
func (w *week) begin() {
	w.change()
	w.vault.withhold(w.Chunks - 1)
	w.restartAll(0)
	w.await(func(p *Watcher) chan struct{} { return p.settled })
}

const slips = 4

// mistake runs a peer with one of the slips in its command, and stops it.
func (w *week) mistake(peer, slip int, life time.Duration) {
	w.do(func() (err error) {
		wrong := *w.stage
		switch slip {
		case 0:
			wrong.top = "other"
		case 1:
			err = wrong.listChecksums(w.vault.Data.forged())
		case 2:
			wrong.ChunkSize *= 2
		case 3: // --members is another number, or --faults the other one
			if w.Seats > 0 {
				wrong.Seats++
			} else {
				wrong.Rule = cmp.Or(map[string]string{"crash": "quorum"}[w.Rule], "crash")
			}
		}
		if err == nil {
			w.fleet[peer].Command, err = wrong.command(peer, mistaken)
		}
		return cmp.Or(err, w.fleet[peer].launch(Mistaken))
	})
	sleep(w.ctx, life)
	w.stop(peer)
}

// rerun runs the same version again, and one peer late.
func (w *week) rerun(late int, by time.Duration) {
	for peer := range w.fleet {
		if peer != late {
			w.launch(peer)
		}
	}
	sleep(w.ctx, by)
	w.launch(late)
}

// finish ends a night.
func (w *week) finish() {
	w.await(func(p *Watcher) chan struct{} {
		if w.Lingers {
			return p.done
		}
		return p.exited
	})
	w.do(func() error {
		w.vault.Note(Entry{Kind: Deadline})
		if slices.ContainsFunc(w.fleet, func(p *Watcher) bool { return !closed(p.done) }) {
			return errStranded
		}
		return nil
	})
	w.stopAll()
}

// await returns when each peer has reached some point or exited, or the grace is up.
func (w *week) await(point func(*Watcher) chan struct{}) {
	w.do(func() error {
		waiting, cancel := context.WithTimeout(w.ctx, grace)
		defer cancel()
		for _, p := range w.fleet {
			select {
			case <-point(p):
			case <-p.exited:
			case <-waiting.Done():
			}
		}
		return nil
	})
}

func (w *week) launch(peer int) {
	w.do(func() (err error) {
		p := w.fleet[peer]
		if p.Command, err = w.command(peer, p.Name); err != nil {
			return err
		}
		p.Data, _ = w.vault.version()
		return p.Launch()
	})
}

func (w *week) stop(peer int) {
	w.fleet[peer].Stop(pick(w.dice, syscall.SIGKILL, syscall.SIGTERM))
}

func (w *week) stopAll() {
	for _, p := range w.fleet {
		p.Stop(syscall.SIGKILL)
	}
}

// restartAll lets those that still run go on for a while first.
func (w *week) restartAll(after time.Duration) {
	sleep(w.ctx, after)
	for peer := range w.fleet {
		w.stop(peer)
		w.launch(peer)
	}
}
