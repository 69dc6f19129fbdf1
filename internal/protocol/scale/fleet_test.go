package scale

import (
	"cmp"
	"crypto/ed25519"
	"crypto/sha256"
	"fmt"
	"math/rand/v2"
	"slices"
	"unsafe"

	"mete/internal/dataset"
	"mete/internal/job"
	"mete/internal/ledger"
	"mete/internal/protocol"
	"mete/internal/protocol/step"
	"mete/internal/wire"
)

// A fleet is the job, and all that its members will bring forth.
type fleet struct {
	job     *job.Job
	keys    []ed25519.PrivateKey
	members []protocol.Member
	roots   []dataset.Hash // made up
	table   []byte         // of the seal
	zeros   []byte         // every other piece
	news    []news         // in order of time
}

// news is a batch of claims or else a piece, and how much of the night passes before it is there.
type news struct {
	at     float64
	claims *wire.Claims
	piece  int
}

func newFleet(rule job.Rule, peers int, bytes int64) (*fleet, error) {
	f := &fleet{}
	for peer := range peers {
		seed := sha256.Sum256(fmt.Append(nil, "key", peer))
		key := ed25519.NewKeyFromSeed(seed[:])
		f.keys = append(f.keys, key)
		f.members = append(f.members, protocol.Member{Key: key.Public().(ed25519.PublicKey), Region: fmt.Sprint(peer % regions)})
	}
	if err := f.makeJob(rule, bytes); err != nil {
		return nil, err
	}
	f.zeros = make([]byte, f.job.Layout.PieceSize())
	f.makeNews()
	return f, nil
}

func (f *fleet) makeJob(rule job.Rule, bytes int64) (err error) {
	spec := job.Spec{Peers: len(f.keys), Files: []dataset.File{{Size: bytes}}, ChunkSize: 10_000, Rule: job.Crash,
		Declaration: job.Declaration{Beta: 0.375, Risk: 1e-9}}
	if rule != job.Crash {
		spec.Declaration.Byzantine, spec.Declaration.Liars = true, spec.Declaration.Beta
	}
	if rule == job.Checksum {
		spec.Files[0].Checksum = dataset.Checksum{Algorithm: dataset.SHA256, Sum: "the sum"}
	}
	if rule != job.Seal {
		spec.Rule = rule
	}
	if f.job, err = job.New(spec); err != nil {
		return err
	}
	for i := range f.job.Layout.Pieces() {
		f.roots = append(f.roots, sha256.Sum256(fmt.Append(nil, "piece", i)))
	}
	if rule != job.Seal {
		return nil
	}
	for _, root := range f.roots {
		f.table = append(f.table, root[:]...)
	}
	for page := range slices.Chunk(f.table, f.job.Layout.PieceSize()) {
		spec.SealPages = append(spec.SealPages, sha256.Sum256(page))
	}
	f.roots = append(f.roots, spec.SealPages...)
	spec.Rule, spec.PieceChunks = job.Seal, f.job.PieceChunks
	spec.Files = []dataset.File{{Name: "data", Size: bytes}, {Name: "seal", Size: int64(len(f.table)), Seal: true}}
	f.job, err = job.New(spec)
	return err
}

// makeNews has the pieces come roughly in order, and each reader sign once in each wave.
func (f *fleet) makeNews() {
	j, orders, random := f.job, f.job.Orders(), rand.New(rand.NewPCG(1, 2))
	n, waves := j.Layout.Pieces(), orders.Lanes.Wave(j.Layout.Pieces()-1)+1
	readers := map[job.Rule]int{job.Checksum: 1, job.Quorum: j.QuorumTable().Quiet()}[j.Rule]
	firstPage, _ := j.Pages()
	claims := map[[2]int][]wire.Claim{} // by reader and wave
	for i := range n {
		at := (float64(i)/float64(n) + random.Float64()/4) * 0.8
		if i >= firstPage {
			at = 0
		}
		f.news = append(f.news, news{at: at, piece: i})
		for rank, peer := range orders.Readers(i) {
			if rank == readers {
				break
			}
			key := [2]int{peer, orders.Lanes.Wave(i)}
			claims[key] = append(claims[key], wire.Claim{Piece: i, Root: f.roots[i]})
		}
	}
	for peer := 1; peer < j.Peers; peer++ {
		notary, seq := ledger.Notary{Job: j, Self: peer, Key: f.keys[peer]}, 0
		for wave := range waves {
			at := (float64(wave) + random.Float64()/2) / float64(waves) * 0.8
			for some := range slices.Chunk(claims[[2]int{peer, wave}], j.LongestBatch()) {
				f.news = append(f.news, news{at: at, claims: notary.SignClaims(seq, some)})
				seq++
			}
		}
	}
	slices.SortStableFunc(f.news, func(a, b news) int { return cmp.Compare(a.at, b.at) })
}

func (f *fleet) data(i int) []byte {
	at := f.job.Layout.Piece(i)
	if f.job.Files[at.File].Seal {
		return f.table[at.Offset:][:at.Size]
	}
	return f.zeros[:at.Size]
}

// copyOf is what step.Receive would make of a piece. Only that may make one, and hashing a terabyte
// would take too long, so this goes behind its back.
func (f *fleet) copyOf(i int) step.Copy {
	forged := struct {
		piece int
		root  dataset.Hash
		data  []byte
	}{i, f.roots[i], f.data(i)}
	return *(*step.Copy)(unsafe.Pointer(&forged))
}
