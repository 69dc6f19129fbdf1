// Package agent keeps a folder in step with a dataset in the vault, night after night.
//
//	agent.go   watches the vault and the operator's files, and decides what to sync
//	night.go   syncs one version, switches to it, and serves it until it is superseded
//	shelf.go   the folder: its versions, the link to the current one, and pruning
//	hook.go    tells the operator's command
//
// Agents do not coordinate. Each derives the job from what it sees, so those
// that see the same thing meet in it, and the others count as crashed until they do.
package agent

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"reflect"
	"slices"
	"time"

	"mete/internal/dataset"
	"mete/internal/job"
	"mete/internal/node"
	"mete/internal/source"
)

// Config describes an agent.
type Config struct {
	Dir string
	// Load reads the roster, the key, the credentials and the checksums. It is
	// called for each look at the vault, so they may change while the agent runs.
	Load func(context.Context) (node.Config, node.Terms, error)

	Every  time.Duration // between looks
	Settle time.Duration // how long a change must stand still before it is synced
	// SealWait is how long data that had a seal waits for its next, if it would be dear or incomplete without.
	SealWait time.Duration
	Marker   string // if not empty, a tree without this file is still being uploaded
	Keep     int    // versions, the current one included
	Hook     string // a shell command for each new version
	// HardLinks lets versions share a file by a read-only link, where it can't be cloned.
	HardLinks bool

	Log    *slog.Logger
	Report func(node.Event)
	// Start makes each job's node. The function that it returns is called once the node has stopped.
	Start func(node.Config) (*node.Node, func(), error)
}

// A sighting is what one look found: all that a job is made from.
type sighting struct {
	peer    node.Config
	terms   node.Terms
	listing node.Listing
	dear    bool      // it has no seal, and some of it would need a quorum
	since   time.Time // when it was first seen
}

func (s *sighting) same(other *sighting) bool {
	return other != nil && slices.Equal(s.listing.Files, other.listing.Files) &&
		reflect.DeepEqual(s.listing.Seal, other.listing.Seal) && reflect.DeepEqual(s.peer.Roster, other.peer.Roster)
}

type agent struct {
	Config
	shelf  *shelf
	hook   *hook
	source source.Source // kept between looks, for its connections
	// nudge asks for an early look, because there are signs of a newer version.
	nudge chan struct{}

	seen      *sighting // by the last look, if that succeeded
	syncing   *sighting
	stopNight func()
	complaint string // the last, so that it is logged once
}

// Run works until ctx ends. It fails only on what is wrong from the start; later
// trouble is logged and tried again, while the current version stays in place.
func Run(ctx context.Context, cfg Config) error {
	if _, _, err := cfg.Load(ctx); err != nil {
		return err
	}
	shelf, err := openShelf(cfg.Dir)
	if err != nil {
		return err
	}
	defer shelf.close()
	a := &agent{Config: cfg, shelf: shelf, nudge: make(chan struct{}, 1), stopNight: func() {}}
	a.hook = startHook(ctx, cfg.Hook, shelf, cfg.Log)
	defer a.hook.stop()
	defer func() { a.stopNight() }()

	for first, nudged := true, false; ctx.Err() == nil; first = false {
		err := a.step(ctx)
		if first && (errors.Is(err, source.ErrDenied) || errors.Is(err, source.ErrUnsupported)) {
			return err
		}
		if ctx.Err() == nil {
			a.complain(err)
		}
		nudged = a.rest(ctx, !nudged)
	}
	return nil
}

// step looks at the vault, and starts on what it finds once that has settled.
func (a *agent) step(ctx context.Context) error {
	s, err := a.look(ctx)
	if err != nil {
		a.seen, a.source = nil, nil
		return err
	}
	// A tree is not listed in one instant, so only a second look shows that it stood still.
	again := s.same(a.seen)
	if again {
		s.since = a.seen.since
	}
	a.seen = s
	if !again && !s.same(a.syncing) {
		for _, warning := range s.listing.Warnings {
			a.Log.Warn(warning)
		}
	}
	// Data that is being synced has settled, and other peers may have its seal already.
	lateSeal := a.syncing != nil && s.listing.Data == a.syncing.listing.Data && s.listing.Seal != nil && s.listing.SealFile != a.syncing.listing.SealFile
	switch {
	case s.same(a.syncing):
	case time.Since(s.since) < a.SealWait && a.missesSeal(s):
		return fmt.Errorf("the last version had a seal and this one has none yet; waiting up to %v (--seal-wait) for it", a.SealWait)
	case again && time.Since(s.since) >= a.Settle, lateSeal, a.syncing == nil && a.shelf.latest().data == dataTag(s.listing.Files):
		a.stopNight()
		a.syncing, a.stopNight = s, background(ctx, func(ctx context.Context) { a.pursue(ctx, s) })
	case !again:
		a.Log.Info("found a change; waiting for it to settle", "files", len(s.listing.Files), "for", a.Settle)
	}
	return nil
}

// missesSeal reports whether the job that was begun last had a seal, and s is the
// worse for having none: it needs a quorum, or lacks the modes and links that the seal gave.
func (a *agent) missesSeal(s *sighting) bool {
	if s.listing.Seal != nil {
		return false
	}
	last, _, _, err := node.Stored(a.shelf.path(a.shelf.latest()))
	hasMode := func(f dataset.File) bool { return f.Mode.Perm() != 0 }
	return err == nil && len(last.SealPages) > 0 &&
		(s.dear || slices.ContainsFunc(last.Files, hasMode) && !slices.ContainsFunc(s.listing.Files, hasMode))
}

func (a *agent) look(ctx context.Context) (*sighting, error) {
	peer, terms, err := a.Load(ctx)
	if err != nil {
		return nil, err
	}
	a.source = cmp.Or(a.source, peer.Source)
	listing, err := node.Look(ctx, a.source, terms, a.shelf.locked(), a.Log)
	switch {
	case err != nil:
		return nil, err
	case !slices.ContainsFunc(listing.Files, func(f dataset.File) bool { return f.Mode.IsRegular() }):
		return nil, errors.New("the vault lists no files")
	case a.Marker != "" && !slices.ContainsFunc(listing.Files, func(f dataset.File) bool { return f.Name == a.Marker }):
		return nil, fmt.Errorf("the tree lacks its marker %q, so an upload seems to be under way", a.Marker)
	}
	rule, _, err := job.Choose(terms.Declaration, listing.Files, listing.Seal != nil, terms.Rule)
	if err != nil {
		return nil, err
	}
	unsummed := slices.ContainsFunc(listing.Files, func(f dataset.File) bool { return f.Size > 0 && !f.Checksum.Trusted() })
	s := &sighting{peer: peer, terms: terms, listing: listing, dear: terms.Rule == "" && rule.Signed() && unsummed, since: time.Now()}
	if s.same(a.syncing) {
		return s, nil
	}
	return s, a.checkSums(listing.Files)
}

// checkSums catches checksums that were not renewed with the data, where the
// sizes give that away. For the fleet to find out would cost a quorum's reads.
func (a *agent) checkSums(files []dataset.File) error {
	current, _, _, err := node.Stored(a.shelf.path(a.shelf.current()))
	if err != nil {
		return nil
	}
	sizes := map[dataset.Checksum]int64{}
	for _, f := range current.Files {
		sizes[f.Checksum] = f.Size
	}
	for _, f := range files {
		if size, ok := sizes[f.Checksum]; ok && f.Checksum.Trusted() && size != f.Size {
			return fmt.Errorf("%q has a new size but an old checksum; renew --checksums", f.Name)
		}
	}
	return nil
}

func (a *agent) complain(err error) {
	last := a.complaint
	a.complaint = ""
	if err != nil {
		a.complaint = err.Error()
	}
	if a.complaint != last && err != nil {
		a.Log.Warn("nothing new can be synced yet", "why", err)
		a.Report(node.Event{Event: "postponed", Reason: a.complaint})
	}
}

// rest waits for the next look, and reports whether a nudge cut that short.
// Looks fall on whole multiples of Every, so that a fleet with roughly right
// clocks starts together. One with wrong clocks pays a few reads for it.
func (a *agent) rest(ctx context.Context, heedNudge bool) bool {
	wait := time.Until(time.Now().Truncate(a.Every).Add(a.Every))
	if a.seen != nil && !a.seen.same(a.syncing) && a.complaint == "" {
		wait = min(wait, a.Settle-time.Since(a.seen.since))
	}
	var nudge chan struct{}
	if heedNudge { // not twice running, or a liar could set the pace
		nudge = a.nudge
	}
	select {
	case <-nudge:
		return true
	case <-time.After(wait):
	case <-ctx.Done():
	}
	return false
}

// poke leaves a signal in a channel that has room for one.
func poke(c chan struct{}) {
	select {
	case c <- struct{}{}:
	default:
	}
}

// background starts work, and returns a function that ends it and waits.
func background(ctx context.Context, work func(context.Context)) (stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	ended := make(chan struct{})
	go func() {
		defer close(ended)
		work(ctx)
	}()
	return func() {
		cancel()
		<-ended
	}
}
