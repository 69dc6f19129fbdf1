package sim

import (
	"crypto/ed25519"
	"flag"
	"fmt"
	"maps"
	"reflect"
	"runtime"
	"slices"
	"strings"
	"testing"
	"time"

	"mete/internal/dataset"
	"mete/internal/job"
	"mete/internal/ledger"
	"mete/internal/protocol"
	"mete/internal/protocol/step"
	"mete/internal/protocol/verify"
	"mete/internal/wire"
)

var scale = flag.String("scale", "", "measure a quiet night, given as 'RULE PEERS PIECES'")

func liveBytes() int64 {
	runtime.GC()
	var m runtime.MemStats
	runtime.ReadMemStats(&m)
	return int64(m.HeapAlloc)
}

// TestScale measures what a night costs each peer, apart from the data. The
// figures in journal/scaling.md come from runs such as:
//
//	go test ./internal/sim -v -run Scale -scale 'quorum 300 2400'
func TestScale(t *testing.T) {
	var rule job.Rule
	var peers, pieces int
	if _, err := fmt.Sscan(*scale, &rule, &peers, &pieces); err != nil {
		t.Skip("it measures, and asserts nothing new; ask for it with -scale")
	}
	c := Quiet(1, rule, peers, pieces)
	c.Regions, c.PieceChunks, c.LinkRate, c.Brief = 3, 1, 25e6, peers > 1000
	// The vault sets the pace: ten seconds for the pieces that are a peer's to read.
	c.VaultRate = max(float64(pieces)/float64(peers)/10, 1)
	if rule == job.Quorum {
		c.VaultRate *= 30
	}
	sent := map[string]int{}
	var buf []byte
	c.Hold = func(_ time.Duration, _, _ int, m wire.Message) time.Duration {
		if _, data := m.(*wire.Piece); !data {
			buf = wire.Encode(buf[:0], m)
			sent[reflect.TypeOf(m).Elem().Name()] += len(buf)
		}
		return 0
	}
	w, err := New(c)
	if err != nil {
		t.Fatal(err)
	}
	r := w.Run()
	if r.Err != nil {
		t.Fatal(r.Err)
	}

	before := liveBytes()
	for _, h := range w.hosts {
		h.process.core, h.process.machine = nil, nil
	}
	memory := before - liveBytes()
	runtime.KeepAlive(w)

	var control, worst int64
	checks := 0
	for _, o := range r.Peers {
		control, worst, checks = control+o.ControlBytes, max(worst, o.ControlBytes), checks+o.SignatureChecks
	}
	var kinds []string
	for _, kind := range slices.Sorted(maps.Keys(sent)) {
		kinds = append(kinds, fmt.Sprintf("%s %.1f", kind, float64(sent[kind])/float64(peers)/1e3))
	}
	k := int64(peers)
	t.Logf("%s: done at %.1f s, ended at %.0f s, %.2f shares; per peer %d kB of control (worst %d), %d signature checks, %d kB in the core; kB by kind: %s",
		*scale, r.Time.Seconds(), w.now.Seconds(), r.WorstShares(), control/k/1e3, worst/1e3, checks/peers, memory/k/1e3, strings.Join(kinds, ", "))
}

var trueSize = flag.String("true-size", "", "measure one core on a job too large to simulate, given as 'RULE PEERS GIGABYTES'")

// TestTrueSize restarts one core with the claims of a whole quiet night on its
// disk, and lets it run alone until it suspects everybody.
func TestTrueSize(t *testing.T) {
	var rule job.Rule
	var peers int
	var gigabytes int64
	if _, err := fmt.Sscan(*trueSize, &rule, &peers, &gigabytes); err != nil {
		t.Skip("it measures, and asserts nothing new; ask for it with -true-size")
	}
	c := Quiet(1, rule, peers, 0)
	file := dataset.File{Size: gigabytes * 1e9}
	if rule == job.Checksum {
		file.Checksum = dataset.NewChecksum(dataset.SHA256, "unknown")
	}
	j, err := job.New(job.Spec{Peers: peers, Files: dataset.ListOf([]dataset.File{file}), ChunkSize: 10_000, Rule: rule, Declaration: c.Declaration})
	if err != nil {
		t.Fatal(err)
	}
	cfg := protocol.Config{Job: j, Key: c.Key(0), Patience: c.Patience}
	for peer := range peers {
		cfg.Members = append(cfg.Members, protocol.Member{Key: c.Key(peer).Public().(ed25519.PublicKey), Region: fmt.Sprint(peer % 3)})
	}

	before := liveBytes()
	claims := 0
	cfg.Records, claims = quietClaims(c, cfg)
	batches, began := len(cfg.Records), time.Now()
	core := protocol.New(cfg)
	core.Step(0, step.Tick{})
	start := time.Since(began)
	cfg.Records = nil
	var longest time.Duration
	for now := step.TickEvery; now < time.Minute; now += step.TickEvery {
		began := time.Now()
		core.Step(now, step.Tick{})
		longest = max(longest, time.Since(began))
	}
	t.Logf("%s: %d pieces of %d kB, %d claims in %d batches; %d kB in the core, %v to start, longest tick %v", *trueSize, j.Layout.Pieces(),
		j.Layout.PieceSize()/1e3, claims, batches, (liveBytes()-before)/1e3, start.Round(time.Millisecond), longest.Round(time.Millisecond))
	runtime.KeepAlive(core)
}

// quietClaims returns the records of what the first readers would sign, in about a dozen batches each.
func quietClaims(c Config, cfg protocol.Config) (records [][]byte, count int) {
	j := cfg.Job
	readers := map[job.Rule]int{job.Checksum: 1, job.Quorum: j.QuorumTable().Quiet()}[j.Rule]
	orders, claims := j.ReaderOrders(), make([][]wire.Claim, j.Peers)
	for i := range j.Layout.Pieces() {
		for rank, peer := range orders.Readers(i) {
			if rank == readers {
				break
			}
			claims[peer] = append(claims[peer], wire.Claim{Piece: i})
			count++
		}
	}
	notary, out := &ledger.Notary{Job: j, Key: c.Key(0)}, &step.Out{}
	for _, m := range cfg.Members {
		notary.Keys = append(notary.Keys, m.Key)
	}
	state, size := verify.New(notary, out), min(count/j.Peers/12+1, wire.MaxClaims)
	for seq := 0; slices.ContainsFunc(claims, func(own []wire.Claim) bool { return len(own) > seq*size }); seq++ {
		for peer, own := range claims {
			if signer := (ledger.Notary{Job: j, Self: peer, Key: c.Key(peer)}); len(own) > seq*size {
				state.Note(peer, signer.SignClaims(seq, own[seq*size:min((seq+1)*size, len(own))]))
			}
		}
	}
	for _, e := range out.Effects {
		records = append(records, e.(step.Record).Data)
	}
	return records, count
}
