package lab

import (
	"hash/fnv"
	"math/rand/v2"
	"net"
	"net/http"
	"net/url"
	"time"

	"mete/internal/lab/relay"
	"mete/internal/seal"
	"mete/internal/vault"
)

// openVault makes the scenario's vault and takes a port for it. The vault runs
// in the lab's own process, so that the witnesses see each chunk as it is billed.
func (r *run) openVault() (err error) {
	v, config := r.Vault, r.vaultConfig()
	config.Rate, config.OnRead, config.Forge = v.Rate, r.billed, r.forge
	config.Faults = vault.Faults{Latency: time.Duration(v.Latency), Refuse: v.Refuse, Cut: v.Cut, Hang: v.Hang}
	if r.vault, err = vault.New(config); err != nil {
		return err
	}
	r.vaultPort, err = net.Listen("tcp", "127.0.0.1:0")
	return err
}

// vaultConfig says what the vault holds.
func (r *run) vaultConfig() vault.Config {
	v := r.Vault
	config := vault.Config{Data: r.truth.data, ChunkSize: v.ChunkSize, Digest: v.Publishes == "checksum"}
	if v.Publishes == "seal" {
		config.SealPieceChunks = seal.PieceChunks(v.Bytes, r.Peers, v.ChunkSize)
	}
	return config
}

func (r *run) vaultURL(reader string) string {
	return (&url.URL{Scheme: "http", User: url.UserPassword(reader, "lab"), Host: r.vaultPort.Addr().String(), Path: r.vault.Path()}).String()
}

// serveVault sends the vault's answers down the reader's link. Partitions don't affect them.
func (r *run) serveVault(w http.ResponseWriter, request *http.Request) {
	reader, _, _ := request.BasicAuth()
	p := r.byName[reader]
	if p == nil {
		http.Error(w, "this vault serves only its lab's peers", http.StatusUnauthorized)
		return
	}
	r.requests.Add(1)
	p.requests.RLock()
	defer p.requests.RUnlock()
	r.vault.ServeHTTP(linkWriter{w, p.host}, request)
}

type linkWriter struct {
	http.ResponseWriter
	host *relay.Host
}

func (w linkWriter) Write(data []byte) (int, error) {
	return w.host.Download(data, w.ResponseWriter.Write)
}
func (w linkWriter) Unwrap() http.ResponseWriter { return w.ResponseWriter }

func (r *run) billed(reader, file string, chunk int64) {
	if first, isData := r.truth.firstChunk[file]; isData {
		r.byName[reader].witness.billed(first + chunk)
	}
}

// forge makes liars of ordinary peers: they sign and serve what they were
// given, so their claims are as well formed as any. A liar gets the same
// forgery each time that it asks.
func (r *run) forge(reader, file string, chunk int64, data []byte) {
	g := r.byName[reader].group
	first, isData := r.truth.firstChunk[file]
	if g.ForgeOneIn == 0 || !isData {
		return
	}
	if g.Collude {
		reader = ""
	}
	Forge(r.Seed^nameHash(reader), g.ForgeOneIn, first+chunk, data)
}

// Forge flips a bit in one of every oneIn chunks. The seed picks the chunks and the bits.
func Forge(seed uint64, oneIn int, chunk int64, data []byte) {
	random := rand.New(rand.NewPCG(seed, uint64(chunk)))
	if random.IntN(oneIn) == 0 {
		data[random.IntN(len(data))] ^= 1
	}
}

func nameHash(name string) uint64 {
	h := fnv.New64a()
	h.Write([]byte(name))
	return h.Sum64()
}
