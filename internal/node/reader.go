package node

import (
	"cmp"
	"slices"

	"mete/internal/depot"
	"mete/internal/fleet"
	"mete/internal/ledger"
	"mete/internal/state"
	"mete/internal/store"
)

// readerNote names the member whose reads the records call its own.
var readerNote = state.Bytes(state.Reader)

// disownOthersReads is for a member that was given a copy of another member's disk. A read on it that has had no
// quorum is the other's vote, and must not be cast twice. A name that has left the roster may be this member's old one.
func disownOthersReads(cfg Config, self int, st *store.Store, r *store.Recovered) error {
	if self == fleet.NoMember || cfg.Job.Peers == 1 || !cfg.Job.Declaration.Byzantine {
		return nil
	}
	home, name := cmp.Or(cfg.Home, cfg.Out), cfg.Roster.Peers[self].Name
	noted, err := readerNote.ReadIfAny(home)
	if err != nil || string(noted) == name {
		return err
	}
	if slices.ContainsFunc(cfg.Roster.Peers, func(p fleet.Peer) bool { return p.Name == string(noted) }) {
		if !ledger.NeedsQuorums(cfg.Job) { // a later job may
			return nil
		}
		depot.DisownUnproven(cfg.Job, st, r)
		if _, err := st.Sync(); err != nil {
			return err
		}
	}
	if err := readerNote.Write(home, []byte(name)); err != nil { // a finished peer must be able to serve from a full disk
		cfg.Log.Warn("cannot note whose reads these are, so do not copy this folder to another member before it is done", "err", err)
	}
	return nil
}
