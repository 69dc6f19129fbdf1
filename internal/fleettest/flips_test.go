package fleettest

import (
	"crypto/sha256"
	"fmt"
	"maps"
	"math"
	"net/http"
	"path/filepath"
	"strings"
	"testing"

	"mete/internal/testsize"
)

// These tests damage data on its way from the vault, or give a sum that is not the data's.

const (
	flipChunks = 600
	mismatch   = "does not match"
)

// A flipCase is a way to run a fleet on one file.
type flipCase struct {
	peers int
	flags string // SUM stands for the file's SHA-256
	offer string // by the vault: digest, md5, seal or nothing
}

// The cases in which no honest peer need be taken for a liar.
var flipCases = map[string]flipCase{
	"alone":                 {1, "--sha256 SUM", ""},
	"crash, --sha256":       {6, "--sha256 SUM", ""},
	"crash, digest":         {6, "", "digest"},
	"crash, md5":            {6, "", "md5"},
	"crash, seal":           {6, "", "seal"},
	"seal":                  {6, "--faults byzantine", "seal"},
	"direct":                {2, "--faults byzantine --beta 0.5", "md5"},
	"checksum, alone":       {1, "--faults byzantine --sha256 SUM", ""},
	"checksum, no liar yet": {6, "--faults byzantine --liars 0", "digest"},
	"quorum, no liar yet":   {6, "--faults byzantine --liars 0", "md5"},
}

// The cases in which one that signs a flipped read counts among the liars.
var signedFlipCases = map[string]flipCase{
	"checksum": {7, "--faults byzantine", "digest"},
	"quorum":   {7, "--faults byzantine", "md5"},
}

type flipFleet struct {
	*Fleet
	Flipper
	flags []string
	// copies is how many of the file the fleet reads on a quiet night, at least.
	copies int
}

// runFlipCase serves a file. The sums on offer are those of summed, if that is not nil.
func runFlipCase(t *testing.T, c flipCase, summed []byte, test func(*flipFleet)) {
	Run(t, c.peers, func(fleet *Fleet) {
		f, data := &flipFleet{Fleet: fleet, copies: 1}, Chunks(flipChunks, "data")
		if f.Vault.Put("", data); summed == nil {
			summed = data
		}
		f.Vault.Intercept(func(w http.ResponseWriter, r *http.Request, vault http.Handler) {
			f.Serve(w, r, OfferSum(c.offer, summed, vault))
		})
		if c.offer == "seal" {
			f.Mete("seal", f.Vault.URL("publisher"), "--out", filepath.Join(f.Dir, DataName+".seal"), "--chunk-size", fmt.Sprint(ChunkSize), "--peers", "6")
			f.Vault.TakeBill()
		}
		if strings.Contains(c.flags, "--beta 0.5") {
			f.copies = c.peers
		}
		f.flags = strings.Fields(strings.ReplaceAll(c.flags, "SUM", fmt.Sprintf("%x", sha256.Sum256(summed))))
		test(f)
	})
}

// paidAtMost holds the bill to so many quiet nights, and a half for the reads that overlap.
func (f *flipFleet) paidAtMost(nights int) {
	f.Helper()
	if bill := f.Vault.TakeBill(); bill.Total > (2*nights+1)*f.copies*flipChunks/2 {
		f.Errorf("the fleet read %d chunks of %d: %v", bill.Total, flipChunks, bill.ByReader)
	}
}

func TestABitFlipsOnce(t *testing.T) {
	t.Parallel()
	for name, c := range flipCases {
		t.Run(name, func(t *testing.T) {
			runFlipCase(t, c, nil, func(f *flipFleet) {
				f.Once("data", 1, math.MaxInt)
				f.Peers.Get(f.flags...)
				f.Peers.AwaitDone()
				f.Peers.AwaitExit(0)
				if readers, _, _ := f.Tally(); len(readers) != 1 {
					f.Fatalf("bits were flipped for %v", readers)
				}
				f.paidAtMost(2)
			})
		})
	}
}

func TestABitAlwaysFlipsUntilTheVaultIsMended(t *testing.T) {
	t.Parallel()
	all := maps.Clone(flipCases)
	maps.Copy(all, signedFlipCases)
	for name, c := range all {
		t.Run(name, func(t *testing.T) {
			testsize.Sample(t, 2)
			runFlipCase(t, c, nil, func(f *flipFleet) {
				f.Always("data", 123_456)
				f.Peers.Get(f.flags...)
				f.Peers.AwaitFailure(mismatch)
				if _, signed := signedFlipCases[name]; signed { // a quorum has vouched for the wrong bytes
					f.Peers[0].Await("with a new --seed")
					f.flags = append(f.flags, "--seed", "mended")
				} else {
					f.paidAtMost(2)
				}
				f.Set(nil)
				f.Peers.Get(f.flags...)
				f.Peers.AwaitDone()
			})
		})
	}
}

func TestASumThatIsSimplyWrong(t *testing.T) {
	t.Parallel()
	for name, c := range flipCases {
		if c.offer == "seal" {
			continue // see get-wrong-seal.txtar in cmd/mete
		}
		t.Run(name, func(t *testing.T) {
			runFlipCase(t, c, []byte("other data"), func(f *flipFleet) {
				for _, nights := range []int{2, 1} { // the second run has the first's copy to start from
					f.Peers.Get(f.flags...)
					f.Peers.AwaitFailure(mismatch)
					f.paidAtMost(nights)
				}
				if c.offer == "md5" {
					f.Peers[0].Await("--skip-weak-checksums")
					f.Peers.Get(append(f.flags, "--skip-weak-checksums")...)
					f.Peers.AwaitDone()
					f.paidAtMost(0)
				}
			})
		})
	}
}
