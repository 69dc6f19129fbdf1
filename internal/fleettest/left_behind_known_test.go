package fleettest

import (
	"errors"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"

	"mete/internal/knownbug"
	"mete/internal/source/sourcetest"
)

// As under a new roster, no member is left to sign anything in the new job.
func TestAFinishedFollowerServesALateOneAfterTheSealIsRemoved(t *testing.T) {
	Run(t, 4, func(f *Fleet) {
		f.Vault.Put("a", Chunks(100, "a"))
		publishSeal(f, 4)
		followers := f.Followers(2)
		finished, late := followers[0], followers[1]
		finished.Get(append(stay, "--faults", "byzantine", "--listen", ":7946")...)
		f.Peers.Get("--faults", "byzantine")
		finished.AwaitDone()
		f.Peers.AwaitExit(0)
		f.Must(os.Remove(filepath.Join(f.Dir, DataName, ".mete.seal")))
		late.Get("--faults", "byzantine", "--join", finished.Name+":7946")
		var broken error
		if !Until(func() bool { return late.Count(DoneEvent) > 0 }) {
			broken = errors.New("it waits beside a follower that has the data")
			late.Await(`"waiting".*--overdraft`)
		}
		knownbug.Expect(f, "new-roster-strands-last-followers", broken)
	})
}

func TestAPeerThatWasOnceGivenWrongPartSizesJoinsItsFleet(t *testing.T) {
	Run(t, 3, func(f *Fleet) {
		b, misled := newBucket(f, sourcetest.Uploads{"a": inParts(200, "a", partSize)}), f.Peers[0]
		wrong := sourcetest.Uploads{"a": inParts(200, "a", partSize, partSize-7, partSize+7, partSize)}
		var mended atomic.Bool
		b.intercept(func(w http.ResponseWriter, r *http.Request) bool {
			q := r.URL.Query()
			errs := !mended.Load() && (q.Has("attributes") || q.Has("partNumber")) && strings.Contains(r.Header.Get("Authorization"), "="+misled.Name+"/")
			if errs {
				wrong.ServeHTTP(w, r)
			}
			return errs
		})
		b.start(f.Peers, "get")
		misled.Await(`"mismatch"`)
		mended.Store(true)
		misled.AwaitDone()
	})
}

// The last member must not move for the new one's sake, to a job that too few are left to sign.
func TestAFollowerFinishesThoughAMemberIsAddedOnceMostHaveLeft(t *testing.T) {
	Run(t, 4, func(f *Fleet) {
		f.Vault.Put("a", Chunks(churnChunks, "a"))
		follower := f.Followers(1)[0]
		f.Peers[0].Get(append(stay, "--faults", "byzantine")...)
		f.Peers[1:].Get("--faults", "byzantine")
		f.Peers[1:].AwaitExit(0)
		follower.Get(append(slowly, "--faults", "byzantine")...).Await(`"saved"`)
		addMember(f).Get("--faults", "byzantine")
		follower.AwaitDone()
	})
}

// One new key is enough if the finished follower's quorum had the old one. With three, that is sure.
func TestAFollowerThatWasAwayFinishesWithNoHashThoughKeysHaveBeenRetired(t *testing.T) {
	Run(t, 4, func(f *Fleet) {
		away := awayAcrossRekey(f, f.Peers[1:])
		var broken error
		if !Until(func() bool { return away.Count(DoneEvent) > 0 }) {
			broken = errors.New("it waits beside a follower that has the data")
		}
		knownbug.Expect(f, "rekey-strands-hashless-follower", broken)
	})
}
