package plan

import (
	"fmt"
	"math"
	"time"

	"github.com/dustin/go-humanize"

	"mete/internal/job"
	"mete/internal/source"
	"mete/internal/watch"
)

// Prices are in any one currency.
type Prices struct {
	Chunks   float64 `json:"million_chunks"`
	Requests float64 `json:"million_requests"` // GET and HEAD
	Lists    float64 `json:"million_lists"`    // S3's LIST
	Zones    float64 `json:"gb_between_zones"`
	Regions  float64 `json:"gb_between_regions"`
}

// Tariffs are the prices of a vault that bills by the chunk, and those that AWS
// lists for S3 in its American regions. Both have AWS's for the network.
var Tariffs = map[string]Prices{
	"chunks": {Chunks: 0.40, Zones: 0.02, Regions: 0.02},
	"s3":     {Requests: 0.40, Lists: 5, Zones: 0.02, Regions: 0.02},
}

// A Bill is all that the fleet uses of what is priced.
type Bill struct {
	Chunks int64 `json:"chunks"`
	Reads  int64 `json:"read_requests"`
	// Lists and Asks are the requests that read no chunk: S3's LISTs, and all the others.
	Lists int64 `json:"lists"`
	Asks  int64 `json:"other_requests"`

	BetweenZones   int64 `json:"bytes_between_zones"`
	BetweenRegions int64 `json:"bytes_between_regions"`   // from peer to peer
	FromAfar       int64 `json:"bytes_from_vault_abroad"` // from the vault to peers of other regions

	Cost Cost `json:"cost"`
}

// A Cost is a Bill in money.
type Cost struct {
	Chunks   float64 `json:"chunks"`
	Requests float64 `json:"read_requests"`
	Listings float64 `json:"listings"`
	Zones    float64 `json:"zones"`
	Regions  float64 `json:"regions"`
	Total    float64 `json:"total"`
}

func (p Prices) price(b Bill) Bill {
	c := Cost{
		Chunks:   p.Chunks * float64(b.Chunks) / 1e6,
		Requests: p.Requests * float64(b.Reads) / 1e6,
		Listings: (p.Lists*float64(b.Lists) + p.Requests*float64(b.Asks)) / 1e6,
		Zones:    p.Zones * float64(b.BetweenZones) / 1e9,
		Regions:  p.Regions * float64(b.BetweenRegions+b.FromAfar) / 1e9,
	}
	c.Total = c.Chunks + c.Requests + c.Listings + c.Zones + c.Regions
	b.Cost = c
	return b
}

// About how many bytes a listing takes for each entry.
const keyBytes, entryBytes = 300, 100

// asking is some requests that read no chunk, and the bytes of their answers.
type asking struct{ lists, others, bytes float64 }

// add counts checking each page so many times.
func (a *asking) add(pages []source.Page, times float64) {
	for _, p := range pages {
		if p.Kind == source.KeysPage {
			a.lists, a.bytes = a.lists+times, a.bytes+times*keyBytes*float64(p.Entries)
		} else {
			a.others, a.bytes = a.others+times, a.bytes+times*entryBytes*float64(p.Entries)
		}
	}
}

// bill is what it comes to if so many peers each ask this.
func (q Question) bill(a asking, peers int) Bill {
	k := float64(peers)
	return Bill{Lists: round(k * a.lists), Asks: round(k * a.others), FromAfar: round(k * a.bytes * q.abroad())}
}

// listing is what one node asks before a job, with no earlier listing to go by.
func (q Question) listing() asking {
	lists, _ := watch.Rounds(q.Pages)
	a := asking{others: float64(q.Heads) + 1} // and the seal
	a.add(lists, 2)
	return a
}

// manyListings is the number of requests for listings in one sync from which a plan names the ways to do without them.
const manyListings = 100_000

// weighListings warns if a large fleet would list a large tree.
func (q Question) weighListings(p *Plan) {
	if b := q.bill(q.listing(), q.nodes()); b.Lists+b.Asks >= manyListings && len(q.Pages) > 0 {
		p.Warnings = append(p.Warnings, fmt.Sprintf("each node lists the vault for itself, which takes the fleet %s requests for each sync; "+
			"a release from 'mete publish' needs no listing, and nor does --seal unless the vault states modes", humanize.Comma(b.Lists+b.Asks)))
	}
}

// idleDay is the bill of agents that find no change.
func (q Question) idleDay() Bill {
	const day = float64(24 * time.Hour)
	pace := watch.Pace{Every: q.Every, Peers: q.Peers}
	a := asking{others: day / float64(pace.Signs())}
	if q.Marker {
		a.others *= 2
	}
	lists, files := watch.Rounds(q.Pages)
	watching := 1.0 // the part of the nodes that go through the pages. Under a tree's seal, the followers do not
	if q.Sealed && q.Parts.Size == 0 && len(lists) > 0 && (q.Rule == "" || q.Rule == job.Seal) {
		watching = float64(q.Peers) / float64(q.nodes())
	}
	a.add(lists, watching*day/float64(pace.Round(lists)))
	a.add(files, watching*day/float64(pace.Round(files)))
	b := q.bill(a, q.nodes())
	for _, d := range q.Documents {
		if d.Again > 0 { // its version is only a time and a size, so a check reads it now and then
			reads := round(day / float64(max(d.Again, pace.Signs())) * float64(q.nodes()))
			b.Asks, b.Reads, b.Chunks = max(b.Asks-reads, 0), b.Reads+reads, b.Chunks+reads*chunksIn(d.Bytes, q.ChunkSize)
		}
	}
	return q.Prices.price(b)
}

func chunksIn(bytes int64, chunkSize int) int64 {
	return (bytes + int64(chunkSize) - 1) / int64(chunkSize)
}

// documents is what each node reads of the Documents for one sync.
func (q Question) documents() (r reads) {
	for _, d := range q.Documents {
		chunks := float64(chunksIn(d.Bytes, q.ChunkSize))
		r = r.plus(reads{chunks, chunks, 1})
	}
	return r
}

// downloadPart is how much the usual S3 clients ask for at a time.
const downloadPart = 8 << 20

// download is the bill with no mete: each peer lists the vault once, and copies it in large parts.
func (q Question) download() Bill {
	var a asking
	lists, _ := watch.Rounds(q.Pages)
	a.add(lists, 1)
	b, k := q.bill(a, q.nodes()), int64(q.nodes())
	for _, f := range q.Files {
		b.Reads += k * ((f.Size + downloadPart - 1) / downloadPart)
	}
	b.Chunks = k * q.chunks()
	b.FromAfar += round(float64(k*q.bytes()) * q.abroad())
	return q.Prices.price(b)
}

// mirrored is download with a copy of the vault in each region. It leaves out storing those.
func (q Question) mirrored() Bill {
	b, mirrors := q.download(), int64(len(q.regions()))
	if q.abroad() < 1 {
		mirrors--
	}
	b.FromAfar = mirrors * q.bytes()
	return q.Prices.price(b)
}

func round(x float64) int64 { return int64(math.Round(x)) }
