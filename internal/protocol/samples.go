package protocol

import (
	"crypto/ed25519"
	"crypto/sha256"
	"math/bits"
	"math/rand/v2"
	"slices"

	"mete/internal/dataset"
	"mete/internal/job"
)

// Each peer reads a few chunks that it picks in secret, and holds what it is sent
// against them. That soon catches a liar who forges much, but seldom one who forges little.

// Samples returns the chunks that a peer checks in secret. They are drawn from
// its key, so that a restart pays for no new ones.
func Samples(j *job.Job, key ed25519.PrivateKey) (samples []int64) {
	if !j.Rule.Signed() || j.Liars == 0 {
		return nil
	}
	secret := rand.New(rand.NewChaCha8(sha256.Sum256(slices.Concat([]byte("mete sample"), key.Seed(), j.ID[:]))))
	chunks := j.Layout.Chunks()
	for range min(int64(bits.Len64(uint64(chunks))), int64(j.Share())) {
		samples = append(samples, secret.Int64N(chunks))
	}
	return samples
}

// drawSamples queues a check on each secret chunk, to be made unless its piece is sure by then.
func (p *Peer) drawSamples() {
	d := &p.disputes
	for _, chunk := range Samples(p.job, p.cfg.Key) {
		piece, _ := p.job.Layout.Locate(chunk)
		d.samples[piece] = append(d.samples[piece], chunk)
		d.checks = append(d.checks, &check{
			chunk:   chunk,
			parties: func() (int, int, bool) { return p.self, p.self, !p.pieces.sure.Has(piece) },
			decide: func(dataset.Hash) {
				p.load(piece, func(data []byte) { p.passesSamples(piece, p.pieces.root[piece], data) })
			},
		})
	}
}

// passesSamples holds a version of a piece against the samples, and refutes one that fails.
func (p *Peer) passesSamples(i int, root dataset.Hash, data []byte) bool {
	for _, chunk := range p.disputes.samples[i] {
		if truth, ok := p.disputes.truth[chunk]; ok && data != nil {
			if leaves := p.leaves(i, data); leaves[p.indexOf(chunk)] != truth {
				p.refute(i, root, leaves, chunk, truth)
				return false
			}
		}
	}
	return true
}
