package fleettest

import (
	"encoding/json"
	"net/http"
	"os"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"mete/internal/event"
	"mete/internal/fleet"
	"mete/internal/status"
)

var stay = []string{"--linger", "1h"}

// ownRoster returns the flags for a copy of the roster as it is now, which later edits do not reach.
func ownRoster(f *Fleet, name string) []string {
	text, err := os.ReadFile(fleet.RosterPath(f.Dir))
	f.Must(err)
	return []string{"--fleet", f.WriteFile(name, text)}
}

// holdOneRead makes every request for the first range that is asked for wait until resume, so that nobody can finish.
func holdOneRead(f *Fleet) (resume func()) {
	var held atomic.Value
	released := make(chan struct{})
	f.Vault.Intercept(func(w http.ResponseWriter, r *http.Request, vault http.Handler) {
		if wanted := r.Header.Get("Range"); wanted != "" && (held.CompareAndSwap(nil, wanted) || held.Load() == wanted) {
			select {
			case <-released:
			case <-r.Context().Done():
			}
		}
		vault.ServeHTTP(w, r)
	})
	return func() { close(released) }
}

func statusAs(f *Fleet, flags ...string) (view status.View) {
	f.Helper()
	f.Must(json.Unmarshal([]byte(f.Mete(append([]string{"status", "--json"}, flags...)...).Output()), &view))
	return view
}

func TestFollowersGetTheDataAndReadNone(t *testing.T) {
	for name, flags := range map[string][]string{"crash": nil, "trusted members": {"--faults", "byzantine", "--liars", "0"}} {
		t.Run(name, func(t *testing.T) {
			Run(t, 3, func(f *Fleet) {
				f.Vault.Put("a", Chunks(120, "a"))
				followers := f.Followers(5)
				all := slices.Concat(followers, f.Peers)
				resume := holdOneRead(f)
				all.Get(flags...)
				followers.Await(`"saved"`)
				resume()
				all.AwaitDone()
				goneWithin(f, 5*time.Second, all)
				bill, id := f.Vault.TakeBill(), f.Peers[0].Events(event.Done)[0].Job
				for i, p := range all {
					want := event.Member
					if i < len(followers) {
						want = event.Follower
					}
					if said := p.Events(event.Job); len(said) != 1 || said[0].ID != id || said[0].Role != want || said[0].Members != 3 {
						f.Errorf("%s says %+v of job %s", p.Name, said, id)
					}
					if reads := bill.ByReader[p.Name]; (reads == 0) != (want == event.Follower) {
						f.Errorf("%s has read %d chunks", p.Name, reads)
					}
				}
			})
		})
	}
}

func TestRunningMembersAdmitASecretThatIsTrustedLater(t *testing.T) {
	Run(t, 2, func(f *Fleet) {
		f.Vault.Put("a", Chunks(40, "a"))
		f.Peers.Get(stay...)
		f.Peers.AwaitDone()
		late := f.Followers(1)
		late.Get()
		late.AwaitDone()
		if jobs := f.Peers[0].Events(event.Job); len(jobs) != 1 {
			f.Errorf("trusting a secret began a job: %+v", jobs)
		}
	})
}

func TestAFollowerFindsOthersByANameOnceTheMembersHaveGone(t *testing.T) {
	Run(t, 2, func(f *Fleet) {
		f.Vault.Put("a", Chunks(40, "a"))
		followers := f.Followers(2)
		early := slices.Concat(f.Peers, followers[:1])
		f.Net.Alias("mete.svc") // which has no address yet
		f.Peers.Get(stay...)
		followers[0].Get("--join", "mete.svc:7000", "--linger", "1h")
		early.AwaitDone()
		f.Peers[0].Stop()
		f.Peers[1].Stop()
		followers[1].Get("--join", "mete.svc:7000", "--linger", "1h").Await("cannot look up a name in --join")
		f.Net.Alias("mete.svc", "f1", "gone", "f0")
		followers[1].AwaitDone()
		if v := statusAs(f, "--join", "f0:7000", followers[0].proof[0], followers[0].proof[1]); v.States[status.Done] != 2 {
			f.Errorf("from one follower, status finds %+v", v.Peers)
		}
	})
}

func TestANodeThatCannotBeAdmittedSaysWhyAtOnce(t *testing.T) {
	Run(t, 1, func(f *Fleet) {
		f.Vault.Put("a", Chunks(1, "a"))
		ca := f.NewAuthority("ca")
		f.Followers(0)
		f.Edit("trust", ca.File, "--followers", "*.workers.test", "--viewers", "ops.test")
		f.Edit("deny", "BAD.workers.test")
		for cause, proof := range map[string][]string{
			"does not trust the authority of this secret": f.NewSecret("wrong"),
			"of an authority that the roster does not":    f.NewAuthority("foreign").Issue("a.workers.test", time.Hour),
			"has expired":                         ca.Issue("b.workers.test", -time.Hour),
			"no name that the roster admits":      ca.Issue("printer.test", time.Hour),
			"a name that the roster denies":       ca.Issue("bad.workers.test", time.Hour),
			"this node's certificate may only vi": ca.Issue("ops.test", time.Hour),
		} {
			p := f.Follower("x", proof...)
			p.Get()
			p.AwaitFailure(cause)
		}
	})
}

func TestMembersGoByTheirOwnRosterAndBothEndsSayWhy(t *testing.T) {
	Run(t, 1, func(f *Fleet) {
		f.Vault.Put("a", Chunks(20, "a"))
		ca, secret := f.NewAuthority("ca"), f.NewSecret("old")
		f.Edit("trust", secret...)
		f.Edit("trust", ca.File)
		generous := ownRoster(f, "generous.json")
		f.Edit("trust", append(secret, "--remove")...)
		f.Edit("trust", ca.File, "--followers", "worker*", "--viewers", "ops")
		f.Peers.Get(stay...)
		f.Peers.AwaitDone()

		viewer := ca.Issue("ops", time.Hour)
		strangers := Peers{f.Follower("x", secret...), f.Follower("y", ca.Issue("printer", time.Hour)...), f.Follower("z", viewer...)}
		strangers.Get(generous...)
		strangers[0].Await(`refuses this one.*does not trust the authority of this secret`)
		strangers[1].Await(`refuses this one.*does not trust this certificate's authority or name`)
		f.Peers.Await(`refused a caller.*from a secret`)
		f.Peers.Await(`refused a caller.*no name that the roster admits.*printer`)
		strangers.Await(`"waiting"`)
		for _, p := range strangers {
			if p.Count(`"saved"`) > 0 {
				f.Errorf("%s was served:\n%s", p.Name, p.Output())
			}
		}
		if v := statusAs(f, append(viewer, "--fleet", fleet.RosterPath(f.Dir))...); v.States[status.Done] != 1 || v.Size != 1 {
			f.Errorf("the viewer sees %+v", v.Peers)
		}
	})
}

func TestAFollowerThatLosesItsWelcomeIsServedNoMore(t *testing.T) {
	const life = time.Minute
	for name, end := range map[string]func(*Fleet, *Authority){
		"denied": func(f *Fleet, ca *Authority) { ca.Issue("bad", time.Hour); f.Edit("deny", "bad") },
		"distrusted": func(f *Fleet, ca *Authority) {
			ca.Issue("bad", time.Hour)
			f.Edit("trust", ca.File, "--followers", "good", "--viewers", "bad")
		},
		"expired": func(*Fleet, *Authority) { time.Sleep(life) },
	} {
		t.Run(name, func(t *testing.T) {
			Run(t, 2, func(f *Fleet) {
				f.Vault.Put("a", Chunks(60, "a"))
				ca := f.NewAuthority("ca")
				f.Edit("trust", ca.File)
				shared := ca.Issue("good", life) // two nodes have it, as the pods of a DaemonSet would
				good, bad := Peers{f.Follower("g0", shared...), f.Follower("g1", shared...)}, f.Follower("bad", ca.Issue("bad", life)...)
				resume := holdOneRead(f)
				slices.Concat(f.Peers, good).Get(stay...)
				bad.Get(ownRoster(f, "own.json")...).Await(`"saved"`)
				good.Await(`"saved"`)
				ca.Issue("good", time.Hour) // renewed in place
				end(f, ca)
				time.Sleep(fleet.RefreshEvery + time.Second) // which is virtual
				resume()
				good.AwaitDone()
				if time.Sleep(20 * time.Second); bad.Count(DoneEvent) > 0 {
					f.Errorf("it was still served:\n%s", bad.Output())
				}
			})
		})
	}
}

func TestAgentsThatFollowAreToldOfANewVersionAndTakeItAsDeltas(t *testing.T) {
	Run(t, 2, func(f *Fleet) {
		data := Chunks(600, "monday")
		f.Vault.Put("a", data)
		followers := f.Followers(2)
		all := slices.Concat(f.Peers, followers)
		all.Agent("--every", "24h", "--settle", "0s")
		all.AwaitCurrent()
		if v, _ := f.Status(); v.Followers != 2 || v.Size != 4 || len(v.Zones) != 2 {
			f.Errorf("status finds %+v", v.Peers)
		}
		monday := f.Vault.Sum()
		f.Vault.Put("a", slices.Concat([]byte("tuesday"), data))
		f.Mete("sync", "--fleet", fleet.RosterPath(f.Dir), "--key", f.Peers[0].key)
		all.AwaitCurrent(monday)
		for _, p := range followers {
			p.AwaitCount(DoneEvent, 2)
			if done := p.Events(event.Done)[1]; done.CopiedBytes == 0 {
				f.Errorf("%s took no delta: %+v", p.Name, done)
			}
		}
	})
}

func TestAFollowerOfANewAuthorityCannotUseTheLastVersionAsABase(t *testing.T) {
	Run(t, 1, func(f *Fleet) {
		data := Chunks(600, "monday")
		f.Vault.Put("a", data)
		f.Peers.Get()
		f.Peers.AwaitExit(0)
		late := f.Followers(1)[0]
		late.Get("--overdraft", "all").AwaitExit(0) // so it has the base, though the member cannot know that
		f.Vault.Put("a", slices.Concat([]byte("tuesday"), data))
		resume := holdOneRead(f) // a member that is done lets go of its base
		f.Peers.Get(stay...)
		late.Get().Await(`"saved"`)
		resume()
		if late.AwaitDone(); late.Events(event.Done)[0].CopiedBytes > 0 {
			f.Errorf("it was sent deltas: %+v", late.Events(event.Done))
		}
	})
}
