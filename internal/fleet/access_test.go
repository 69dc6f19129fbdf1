package fleet

import (
	"testing"
	"time"
)

func TestAFollowersLinkEndsWithItsWelcome(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		change  func(*Roster) // gives a new roster, if it is not nil
		expired bool
		ends    bool
	}{
		"nothing changes":         {},
		"its certificate expires": {expired: true, ends: true},
		"a new roster admits it":  {change: func(*Roster) {}},
		"its authority is gone":   {change: func(r *Roster) { r.Trust = nil }, ends: true},
		"it may only view": {change: func(r *Roster) {
			a := r.Trust[0]
			a.Followers, a.Viewers = nil, []string{"*"}
			r.Trust = []Authority{a}
		}, ends: true},
	} {
		t.Run(name, func(t *testing.T) {
			r, follower := trusting(t)
			a, err := NewAccess(Files{Roster: func() (*Roster, error) { return r, nil }})
			if err != nil {
				t.Fatal(err)
			}
			member, err := a.Identity(r, testKey(0))
			if err != nil {
				t.Fatal(err)
			}
			server, caller := member.OpenServer("there")
			if _, accepted := handshake(follower("f").Client(0), server); accepted.err != nil {
				t.Fatalf("the follower calls as %+v: %v", caller, accepted.err)
			}
			ended := false
			if !member.WhileAdmitted(t.Context(), *caller, func() { ended = true }) {
				t.Fatal("the follower is not admitted")
			}
			if c.change != nil {
				next := testRoster(3)
				next.Trust = r.Trust
				c.change(next)
				r = next
			}
			if c.expired {
				for s := range a.sessions {
					s.node.expires = time.Now().Add(-time.Second)
				}
			}
			if a.Refresh(); ended != c.ends {
				t.Errorf("the link has ended: %t", ended)
			}
		})
	}
}
