package fleettest

import (
	"crypto/sha256"
	"fmt"
	"net/http"
	"os"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"mete/internal/fleet"
)

// The thief is shut out, but a follower that has kept the old roster passes on what it signs.
func TestARetiredKeyForgesNothingThroughAFollower(t *testing.T) {
	t.Parallel()
	for command, await := range map[string]func(Peers){"get": Peers.AwaitDone, "agent": func(ps Peers) { ps.AwaitCurrent() }} {
		t.Run(command, func(t *testing.T) {
			Run(t, 3, func(f *Fleet) {
				f.Vault.Put("a", Chunks(30, "a"))
				followers := f.Followers(2)
				thief, relay, honest := f.Peers[0], followers[0], Peers{followers[1], f.Peers[1], f.Peers[2]}
				honest[0].proof = append(slices.Clip(honest[0].proof), "--join", relay.Name+":7946")
				var open atomic.Bool
				f.Vault.Intercept(func(w http.ResponseWriter, r *http.Request, vault http.Handler) {
					switch reader, _, _ := r.BasicAuth(); {
					case r.Header.Get("Range") == "":
					case reader == thief.Name:
						w = &FlippedAnswer{ResponseWriter: w}
					case !open.Load():
						w.WriteHeader(http.StatusServiceUnavailable)
						return
					}
					vault.ServeHTTP(w, r)
				})
				flags := []string{"--faults", "byzantine", "--beta", "0.34", "--liars", "0"}
				roster, err := os.ReadFile(fleet.RosterPath(f.Dir))
				f.Must(err)
				old := slices.Concat(flags, stay, []string{"--fleet", f.WriteFile("old.json", roster)})
				relay.Get(old...).Await(`"event":"job"`)
				for _, p := range honest {
					p.Start(command, p.URL(), flags...)
				}
				honest.Await(`"event":"job"`)
				key, err := os.ReadFile(thief.key)
				f.Must(err)
				thief.key = f.WriteFile("stolen.key", key)
				f.Edit("rekey", thief.Name)
				time.Sleep(fleet.RefreshEvery)

				thief.Get(slices.Concat(old, []string{"--overdraft", "all"})...).Await(DoneEvent)
				relay.Await(DoneEvent)
				time.Sleep(40 * time.Second)
				open.Store(true)
				await(honest)
			})
		})
	}
}

// The finished follower has the retired member's signatures among the others, and no member will sign the new roster's job.
func TestAFollowerThatWasAwayFinishesThoughTheRosterHasChanged(t *testing.T) {
	t.Parallel()
	for _, edit := range []string{"rekey", "remove", "add"} {
		t.Run(edit, func(t *testing.T) {
			Run(t, 4, func(f *Fleet) {
				data := Chunks(300, "a")
				f.Vault.Put("a", data)
				flags := []string{"--faults", "byzantine", "--checksums", f.WriteFile("sums", fmt.Appendf(nil, "%x  a\n", sha256.Sum256(data)))}
				followers := f.Followers(2)
				away, finished := followers[0], followers[1]
				away.Get(append(flags, "--join", finished.Name+":7946")...).Await(`"event":"start"`)
				f.Net.Pause(away.Name)
				finished.Get(slices.Concat(flags, stay, []string{"--listen", ":7946"})...)
				f.Peers.Get(flags...)
				finished.AwaitDone()
				f.Peers.AwaitExit(0)
				if edit == "add" {
					addMember(f)
				} else {
					f.Edit(edit, "p0")
				}
				time.Sleep(2 * time.Minute)
				f.Net.Heal()
				away.AwaitDone()
			})
		})
	}
}

// Members call no followers, and this one's job does not have the member that lingers.
func TestAFollowerThatWasAwayFindsAMemberThatOnlyTheNewRosterHas(t *testing.T) {
	Run(t, 4, func(f *Fleet) {
		data := Chunks(100, "a")
		f.Vault.Put("a", data)
		flags := []string{"--faults", "byzantine", "--checksums", f.WriteFile("sums", fmt.Appendf(nil, "%x  a\n", sha256.Sum256(data)))}
		away := f.Followers(1)[0]
		away.Get(flags...).Await(`"event":"start"`)
		f.Net.Pause(away.Name)
		addMember(f).Get(slices.Concat(flags, stay)...)
		f.Peers.Get(flags...)
		f.Peers.AwaitExit(0)
		f.Net.Heal()
		away.AwaitDone()
	})
}
