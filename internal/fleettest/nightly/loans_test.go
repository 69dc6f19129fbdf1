package nightly

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"mete/internal/dataset"
	"mete/internal/event"
	"mete/internal/fleet"
	. "mete/internal/fleettest"
	"mete/internal/replica"
	"mete/internal/status"
)

// These tests are of nodes that take sealed bytes from the nodes of other jobs.

// publishWithSmallFiles publishes the usual two files, and so many small ones under small/, of which the first holds the text.
func (r releaser) publishWithSmallFiles(name string, count int) {
	for n := range count {
		r.WriteFile(fmt.Sprint("src/small/", n), Chunks(1, fmt.Sprint(n)))
	}
	r.WriteFile("src/small/0", []byte(name))
	r.publish(name, name)
}

// expectPart checks that a folder has just the published files whose names start so.
func (r releaser) expectPart(folder, prefix string) {
	r.Helper()
	found := map[string]string{}
	r.Must(EachFile(folder+"/", func(name string, data []byte) { found[name] = string(data) }))
	r.Must(EachFile(filepath.Join(r.Dir, "src"), func(name string, data []byte) {
		if got, has := found[name]; has != strings.HasPrefix(name, prefix) || has && got != string(data) {
			r.Errorf("%s is wrong, missing or extra in %s", name, folder)
		}
	}))
}

func TestAFollowerKeepsAPartOfWhatTheFleetHas(t *testing.T) {
	runReleases(t, 3, nil, func(r releaser) {
		const files = 400
		followers := r.Followers(2)
		large, small := followers[0], followers[1]
		large.Agent(append(r.flags, "--include", "/large")...)
		small.Agent(append(r.flags, "--include", "/small/**", "--include", "/db", "--exclude", "/db")...)
		r.publishWithSmallFiles("B", files)
		r.reach("B", large, small)
		r.publishWithSmallFiles("C", files)
		r.awaitFleet()
		r.expectPart(filepath.Join(large.Out, "releases/C"), "large")
		r.expectPart(filepath.Join(small.Out, "releases/C"), "small/")
		if done := small.Events(event.Done); done[len(done)-1].MovedBytes > files*ChunkSize/20 {
			r.Errorf("a change to one small file has moved %d bytes", done[len(done)-1].MovedBytes)
		}
		view, _ := r.Status()
		if view.Release.Name != "C" || view.Nodes != (status.Standings{Current: 5}) || view.Peers[4].Digest != view.Digest {
			r.Errorf("status shows %+v and %+v, and a follower as %+v", view.Release, view.Nodes, view.Peers[4])
		}
		for _, p := range followers {
			if *r.keeper(p).history()[0].Reads > 20 || p.Count(`keeps this release`) > 0 {
				p.Fatalf("has read data from the vault, or has found no lender")
			}
		}
	})
}

// The members are gets that would exit as soon as they are done, and the follower's link is slow.
func TestAGetStaysForAFollowerThatBorrowsAPart(t *testing.T) {
	Run(t, 2, func(f *Fleet) {
		r, follower := releaser{Fleet: f}, f.Followers(1)[0]
		r.publish("A", "A")
		follower.Get("--release", "current", "--include", "/large", "--download-limit", "10kB")
		f.Peers.Get("--release", "current")
		follower.AwaitExit(0)
		f.Peers.AwaitExit(0)
		r.expectPart(follower.Out, "large")
		if reads := f.Vault.TakeBill().ByReader[follower.Name]; reads > 20 {
			f.Errorf("the follower has read %d chunks", reads)
		}
	})
}

func TestAFollowerWaitsForAReleaseThatNobodyKeepsUnlessItMayOverdraw(t *testing.T) {
	runReleases(t, 2, []string{"--keep", "1"}, func(r releaser) {
		follower := r.Followers(1)[0]
		r.publish("B", "B")
		r.expectKept(r.Peers[0], "B")
		r.expectKept(r.Peers[1], "B")
		r.Vault.TakeBill()
		follower.Get("--release", "A").Await(`"event":"waiting".*no node that it has reached keeps this release`)
		time.Sleep(time.Minute)
		follower.Stop()
		r.expectNoData()
		follower.Get("--release", "A", "--overdraft", "all").AwaitExit(0)
	})
}

// Each lender has lost another file of the release. A user has written over one of those, and that must not leave the node.
func TestABorrowerPiecesAReleaseTogetherFromDamagedCopies(t *testing.T) {
	runReleases(t, 2, nil, func(r releaser) {
		follower := r.Followers(1)[0]
		r.publish("B", "B")
		r.reach("B", r.Peers...)
		r.Must(os.WriteFile(filepath.Join(r.Peers[0].Out, "releases/A/large"), Chunks(releaseChunks, "a user's secret"), 0o644))
		r.Must(os.Remove(filepath.Join(r.Peers[1].Out, "releases/A/db")))
		r.Vault.TakeBill()
		follower.Get("--release", "A").AwaitExit(0)
		if large, _ := os.ReadFile(filepath.Join(follower.Out, "large")); string(large) != string(Chunks(releaseChunks, "A")) {
			r.Error("the copy is wrong")
		}
		version, err := filepath.EvalSymlinks(filepath.Join(r.Peers[0].Out, "releases/A"))
		r.Must(err)
		lent, err := replica.OpenLending(version, func() {})
		r.Must(err)
		file, _ := dataset.NewIndex(lent.Job().Files).Find("large")
		piece, _ := lent.Job().Layout.FilePieces(file)
		if e := lent.Job().Layout.Extent(file, piece); lent.ReadExtent(piece, e, make([]byte, e.Size)) == nil {
			r.Error("the user's bytes are on loan")
		}
		r.expectNoData()
	})
}

func TestAReleaseThatIsKeptUnderSeveralSelectionsIsLentFromAll(t *testing.T) {
	for name, selections := range map[string][]string{"whole and narrow": {"**", "/db"}, "two parts": {"/large", "/db"}} {
		t.Run(name, func(t *testing.T) {
			Run(t, 1, func(f *Fleet) {
				r, p, follower := releaser{f, []string{"--release", "current", "--every", "2s"}}, f.Peers[0], f.Followers(1)[0]
				r.publish("A", "A")
				for n, selection := range selections {
					if n > 0 {
						p.Stop()
					}
					p.Agent(append(r.flags, "--include", selection)...).Await(`"event":"switched"`)
				}
				follower.Get("--release", "A", "--include", "/large").AwaitExit(0)
				r.expectPart(follower.Out, "large")
			})
		})
	}
}

func TestAMemberThatLostItsDiskGetsBothReleasesOfARolloutThoughTheOnlyCopyIsDamaged(t *testing.T) {
	runReleases(t, 2, []string{"--beta", "0"}, func(r releaser) {
		r.publish("B", "B", "--no-switch")
		r.point("B", "--to", "p0")
		r.awaitFleet()
		r.Peers[1].Stop()
		r.Must(os.RemoveAll(r.Peers[1].Out))
		r.Must(os.WriteFile(filepath.Join(r.Peers[0].Out, "releases/A/large"), Chunks(releaseChunks, "rot"), 0o644))
		r.Peers[1].Agent(r.flags...)
		r.reach("A", r.Peers[1])
		r.awaitFleet()
		r.expectKept(r.Peers[1], "A", "B")
	})
}

func TestAWaitCoversThePromotionOfARollout(t *testing.T) {
	runReleases(t, 4, []string{"--every", "1h"}, func(r releaser) {
		r.publish("B", "B", "--no-switch")
		r.point("B", "--to", "p0")
		r.awaitFleet()
		if view, _ := r.Status(); view.Release.To != "p0" || view.Release.Current != "A" || view.Nodes.Current != 4 {
			r.Errorf("status shows %+v and %+v", view.Release, view.Nodes)
		}
		r.point("B")
		r.awaitFleet()
		for _, p := range r.Peers {
			if !isOn(p, "B") {
				p.Fatalf("has yet to switch, and the wait has succeeded")
			}
		}
	})
}

func TestWithNoRosterNodesThatKeepAPartReadNothing(t *testing.T) {
	Run(t, 0, func(f *Fleet) {
		r, nodes := releaser{Fleet: f}, f.Joiners(6)
		r.publish("A", "A")
		nodes[:3].Agent("--release", "current", "--members", "3")
		r.reach("A", nodes[:3]...)
		r.Vault.TakeBill()
		nodes[3:].Agent("--release", "current", "--members", "3", "--include", "/large", "--download-limit", "20kB")
		r.reach("A", nodes[3:]...)
		r.expectNoData()
	})
}

func TestUnderAnySealNodesWithOtherTermsTakeTheDataFromTheirPeers(t *testing.T) {
	Run(t, 3, func(f *Fleet) {
		f.Vault.Put("a", Chunks(200, "a"))
		f.Vault.Put("b", Chunks(100, "b"))
		data := filepath.Join(f.Dir, DataName)
		f.Mete("seal", f.Vault.URL("publisher"), "--out", filepath.Join(data, ".mete.seal"), "--chunk-size", fmt.Sprint(ChunkSize), "--peers", "3")
		part, late := f.Followers(1)[0], f.Peers[2]
		f.Peers[:2].Agent("--beta", "0.34", "--settle", "1s")
		part.Agent("--beta", "0.34", "--settle", "1s", "--include", "/b")
		f.Peers[:2].AwaitCurrent()
		releaser{Fleet: f}.awaitFleet("--tolerate", "1")
		if got, _ := os.ReadFile(filepath.Join(part.Out, "current/b")); string(got) != string(Chunks(100, "b")) {
			part.Fatalf("lacks its part, and the wait has succeeded")
		}
		late.Get("--beta", "0", "--linger", "0") // so it could not finish by its own reads
		late.AwaitDone()
	})
}

func TestAFollowerThatNamesNoDatasetBorrowsFromTheRightOne(t *testing.T) {
	Run(t, 1, func(f *Fleet) {
		r, p, follower := releaser{Fleet: f}, f.Peers[0], f.Followers(1)[0]
		r.publish("A", "A")
		f.WriteFile("other/x", []byte("x"))
		f.Mete("publish", filepath.Join(f.Dir, "other"), filepath.Join(f.Dir, "others"), "--as", "X", "--chunk-size", fmt.Sprint(ChunkSize))
		const table = "[dataset.%s]\nurl = %q\nout = %q\nrelease = \"current\"\n"
		config := fmt.Sprintf(table+table, "another", filepath.Join(f.Dir, "others")+"/", p.Out+"-other", "ref", p.URL(), p.Out)
		p.Process = f.Start(p.Name, []string{"agent", "--config", f.WriteFile("mete.toml", []byte(config)), "--fleet", fleet.RosterPath(f.Dir), "--key", p.Key(),
			"--every", "2s", "--chunk-size", fmt.Sprint(ChunkSize), "--json", "--nice", "0"})
		r.reach("A", p)
		r.publish("B", "B")
		r.reach("B", p)
		f.Vault.TakeBill()
		follower.Get("--release", "A", "--include", "/large").AwaitExit(0)
		r.expectNoData()
	})
}

// Followers with the same part share a job, and are more than the one member lends to at once.
func TestACrowdOfFollowersWithOnePartIsServedPromptly(t *testing.T) {
	runReleases(t, 1, nil, func(r releaser) {
		crowd := r.Followers(12)
		crowd.Agent(append(r.flags, "--include", "/large")...)
		r.reach("A", crowd...)
		for _, name := range []string{"B", "C"} {
			r.publish(name, name)
			began := time.Now()
			if r.reach(name, crowd...); time.Since(began) > 10*time.Second {
				r.Errorf("the crowd took %v to get %s", time.Since(began), name)
			}
		}
	})
}

func TestWithNoRosterAWaitCoversPartsAndANodeThatJoinsARollout(t *testing.T) {
	Run(t, 0, func(f *Fleet) {
		r, nodes, flags := releaser{Fleet: f}, f.Joiners(6), []string{"--release", "current", "--members", "2", "--every", "2s"}
		r.publish("A", "A")
		nodes[:2].Agent(flags...)
		nodes[2:5].Agent(append(flags, "--include", "/large")...) // these outnumber the nodes that have the whole
		r.reach("A", nodes[:5]...)
		r.publish("B", "B", "--no-switch")
		r.point("B", "--to", "nobody")
		r.expectKept(nodes[0], "A", "B")
		r.expectKept(nodes[2], "A", "B")
		r.Vault.TakeBill()
		nodes[5].Agent(flags...)
		r.expectKept(nodes[5], "A", "B")
		r.point("B")
		f.Mete("status", "--join", JoinName, "--secret", filepath.Join(f.Dir, "secret"), "--wait", "2m").Await("6 current")
		for _, p := range nodes {
			if !isOn(p, "B") {
				p.Fatalf("has yet to switch, and the wait has succeeded")
			}
		}
		r.expectNoData()
	})
}
