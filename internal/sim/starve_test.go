package sim

import (
	"testing"
	"time"

	"mete/internal/job"
	"mete/internal/store"
)

// manyPieces is a night whose links carry a copy in 20 s, and a drip of a few pieces a second does not in minutes.
func manyPieces(seed uint64, peers int) Config {
	c := Quiet(seed, job.Seal, peers, 0)
	c.Files[0].Size, c.ChunkSize, c.PieceChunks, c.Brief = 2_000_000, 1000, 1, true
	c.LinkRate, c.VaultRate, c.Limit = 100_000, 100, 3*time.Minute // the allowance that cmd/audit/README.md states
	return c
}

// keptFromLastNight gives the honest hosts those pieces that they are to keep.
func keptFromLastNight(w *World, keeps func(peer, piece int) bool) {
	for _, h := range w.hosts {
		st, _, err := store.Open(store.Options{FS: h.disk, Out: output, Job: w.Job.ID, Layout: w.Job.Layout})
		must(err)
		for i, root := range w.roots {
			if !h.Liar && keeps(h.id, i) {
				must(st.WritePiece(store.Piece{Index: i, Root: root, Settled: true}, w.Piece(i)))
			}
		}
		_, err = st.Sync()
		must(err)
		must(st.Close())
	}
}

func TestLiarsThatGaveEarlyDoNotStarveALatePeer(t *testing.T) {
	t.Parallel()
	const peers, liars, late = 11, 4, 10
	for _, attack := range []string{"usury", "feign-need"} {
		for name, keeps := range map[string]func(peer, piece int) bool{
			"the others fetched it all":   func(int, int) bool { return false },
			"the others had all but some": func(peer, piece int) bool { return peer != late && piece%50 > 0 },
		} {
			t.Run(attack+"/"+name, func(t *testing.T) {
				t.Parallel()
				c := manyPieces(1, peers)
				c.Liars, c.Attacks = first(liars), []string{attack}
				c.Faults = []Fault{{Kind: Kill, For: 4 * time.Minute, Peers: []int{late}}}
				w, err := New(c)
				must(err)
				keptFromLastNight(w, keeps)
				r := w.Run()
				if r.Err != nil {
					t.Fatal(r.Err)
				}
				t.Logf("it took %v", r.Peers[late].Done-r.Calm)
			})
		}
	}
}

// Among seven peers in three regions, these two are each other's only near neighbour.
const dripFed, dripFeeder = 4, 1

// All have last night's copy, but for four pieces that the neighbour takes from the peer that is then wiped.
func TestAWipedPeerIsNotHeldBackByWhatItOnceGave(t *testing.T) {
	t.Parallel()
	c := manyPieces(1, 7)
	c.Regions = 3
	c.Faults = []Fault{{Kind: Kill, At: 5 * time.Second, For: time.Second, Peers: []int{dripFed}, Disk: Empty}}
	w, err := New(c)
	must(err)
	keptFromLastNight(w, func(peer, piece int) bool { return peer != dripFeeder || piece >= 4 })
	if r := w.Run(); r.Err != nil {
		t.Fatal(r.Err)
	} else if visits := r.Peers[dripFed].Visits; visits > 0 {
		t.Errorf("it needed %d visits, though its neighbour was done and idle", visits)
	}
}

func TestANewcomerLooksPastANeighbourThatDrips(t *testing.T) {
	seeds(t, 2, func(t *testing.T, seed uint64) {
		c := manyPieces(seed, 7)
		c.Regions, c.Liars, c.Attacks = 3, []int{dripFeeder}, []string{"trickle"}
		c.Faults = []Fault{{Kind: Kill, For: 3 * time.Minute, Peers: []int{dripFed}}}
		run(t, c)
	})
}
