package replica

import (
	"bytes"
	"encoding/json"
	"errors"
	"mete/internal/depot"
	"mete/internal/job"
	"mete/internal/store"
	"path/filepath"
	"testing"
	"time"
)

// oldCopy stores a forged piece as settled, as an earlier release did that named this host and kept these records.
// It returns what tells whether a job under other terms settles that piece, or only holds it.
func oldCopy(t *testing.T, terms func(*job.Spec), host string, records ...string) (inherits func(func(*job.Spec)) (settled, held bool)) {
	j, out := newJob(t, terms), filepath.Join(t.TempDir(), "out")
	meta, err := json.Marshal([]any{struct {
		job.Spec
		RootsByFile bool
		Host        string
	}{j.Spec, true, host}})
	check(t, err)
	st, _, err := store.Open(store.Options{Out: out, Job: j.ID, Layout: j.Layout, Meta: meta})
	check(t, err)
	for _, record := range records {
		st.Append([]byte(record))
	}
	forged := bytes.Repeat([]byte("x"), j.Layout.Piece(0).Size)
	check(t, st.WritePiece(store.Piece{Root: j.Root(0, forged), Settled: true}, forged))
	_, err = st.Sync()
	check(t, errors.Join(err, st.Close()))
	return func(change func(*job.Spec)) (settled, held bool) {
		next := filepath.Join(t.TempDir(), "out")
		_, err := takeUp(t.Context(), next, newJob(t, change), depot.Policy{Host: host}, []*Replica{open(t, out)})
		check(t, err)
		return open(t, next).hasSettled(0), open(t, next).holds(0)
	}
}

func TestWhatAnEarlierReleasesQuorumsSettled(t *testing.T) {
	t.Parallel()
	const imported, pardoned = "k", "pp\x00" // the mark of pieces from small quorums; the core's record that it took its verdicts back
	large := func(s *job.Spec) { s.Peers = 200 }
	seeded := func(s *job.Spec) { large(s); s.Seed = job.NewSeed(time.Now()) }
	packed, riskless := all(seeded, func(s *job.Spec) { s.Packed = true }), all(large, func(s *job.Spec) { s.Declaration.Risk = 0 })
	for name, c := range map[string]struct {
		was, is       func(*job.Spec)
		host, record  string
		settled, held bool
	}{
		"0790001 in a small fleet":             {is: func(s *job.Spec) { s.Seed = "2" }, settled: true, held: true},
		"0790001, which met too many liars":    {is: func(s *job.Spec) { s.Seed = "2" }, record: pardoned},
		"0790001 under orders that liars knew": {was: large, is: seeded},
		"the same, and then no risk":           {was: large, is: riskless},
		"991d55c under a drawn seed":           {was: seeded, is: seeded, host: "vault", settled: true, held: true},
		"991d55c, which had imported it":       {was: seeded, is: seeded, host: "vault", record: imported},
		"dea0d410, which had imported it":      {was: packed, is: packed, host: "vault", record: imported, held: true},
		"dea0d410, and then no risk":           {was: packed, is: riskless, host: "vault", record: imported},
	} {
		settled, held := oldCopy(t, c.was, c.host, c.record)(c.is)
		if settled != c.settled || c.held && !held {
			t.Errorf("%s: the piece is settled: %t, and held: %t", name, settled, held)
		}
	}
}
