package audit

import (
	"context"
	"os"
	"slices"
	"syscall"
)

// members counts the seats, or the peers on the roster.
func (n Night) members() int {
	if first := slices.IndexFunc(n.Peers, func(r Role) bool { return r.Follower }); first >= 0 {
		return first
	} else if n.Seats > 0 {
		return n.Seats
	}
	return len(n.Peers)
}

// needed is how many nodes must live for a fleet with seats to finish.
func (n Night) needed() int { return n.Seats - int(n.Beta*float64(n.Seats)) }

func (s *stage) shareSecret() error {
	if s.Form != withFollowers && s.Form != withSeats {
		return nil
	}
	secret, err := s.mete(nil, "fleet", "secret")
	if err == nil {
		err = os.WriteFile(s.path("secret"), secret, 0o600)
	}
	if err == nil {
		_, err = s.mete(nil, "fleet", "trust", "--secret", s.path("secret"), "--dir", s.folder)
	}
	return err
}

// admission returns the flags of a node that is on no roster. Where it needs --join, that names all nodes, as one name in the DNS would.
func (s *stage) admission(peer int) []string {
	flags := []string{"--secret", s.path("secret"), "--region", region(peer), "--advertise", s.network.rosterAddress(peer)}
	if s.Form == withSeats || s.Peers[peer].Latecomer {
		for other, role := range s.Peers {
			if s.Form == withSeats || role.Follower {
				flags = append(flags, "--join", s.network.rosterAddress(other))
			}
		}
	}
	return flags
}

// startForgers starts the followers that lie. Each is a real mete whose own vault gives other bytes under
// the true versions. It reads all of those with --overdraft before the night begins, and then offers them.
func (s *stage) startForgers(ctx context.Context) (stop func(), err error) {
	var forgers []*Watcher
	stop = func() {
		for _, w := range forgers {
			w.Stop(syscall.SIGKILL)
		}
	}
	for peer, role := range s.Peers {
		if !role.Follower || role.Behaviour == "" {
			continue
		}
		forged := s.vault.Data.forged()
		for i, f := range forged.files {
			f.sha256 = s.vault.Data.files[i].sha256 // of which a web server's ETags are made
		}
		twin, closeTwin, err := s.twin(forged, nil)
		if err != nil {
			return stop, err
		}
		s.atEnd(func() { closeTwin() })
		w, err := s.watcher(peer)
		if err != nil {
			return stop, err
		}
		w.Command, w.Data = append(s.get(peer, twin), "--overdraft", "all", "--linger", "20m"), forged
		if err := w.Launch(); err != nil {
			return stop, err
		}
		forgers = append(forgers, w)
	}
	waiting, cancel := context.WithTimeout(ctx, grace)
	defer cancel()
	for _, w := range forgers {
		if w.awaitDone(waiting); closed(w.done) {
			w.note(Entry{Kind: Fault, Text: forgingFollower})
		}
	}
	return stop, nil
}

// admitLatecomer stops the honest members, and has one more follower finish without them.
func (s *stage) admitLatecomer(ctx context.Context, actors []*actor) error {
	peer := slices.IndexFunc(s.Peers, func(r Role) bool { return r.Latecomer })
	if peer < 0 {
		return nil
	}
	for _, a := range actors {
		if !a.Follower {
			a.Stop(syscall.SIGKILL)
		}
	}
	w, err := s.watcher(peer)
	if err == nil {
		err = w.Launch()
	}
	if err != nil {
		return err
	}
	defer w.Stop(syscall.SIGTERM)
	w.note(Entry{Kind: Fault, Text: membersGone})
	waiting, cancel := context.WithTimeout(ctx, grace)
	defer cancel()
	w.awaitDone(waiting)
	w.note(Entry{Kind: Deadline})
	return nil
}
