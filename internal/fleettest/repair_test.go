package fleettest

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"mete/internal/state"

	"lukechampine.com/blake3"

	"mete/internal/event"
)

func savedChunks(p *Peer) (chunks []int64) {
	for _, e := range p.Events(event.Saved) {
		for _, r := range e.Ranges {
			for chunk := r[0]; chunk < r[1]; chunk++ {
				chunks = append(chunks, chunk)
			}
		}
	}
	return chunks
}

// The byte is flipped after it was checked and saved, and while mete still writes to its file.
func TestAStrayWriteToTheUnfinishedCopyIsRepairedFromPeers(t *testing.T) {
	t.Parallel()
	for _, chunks := range []int{400, 6000} { // only large files are watched by the kernel
		for _, faults := range []string{"crash", "byzantine"} {
			t.Run(fmt.Sprint(faults, chunks*ChunkSize), func(t *testing.T) {
				Run(t, 2, func(f *Fleet) { repairStrayWrite(f, chunks, faults) })
			})
		}
	}
}

func repairStrayWrite(f *Fleet, chunks int, faults string) {
	data, p0 := Chunks(chunks, "stray"), f.Peers[0]
	f.Vault.Put("", data)
	resume := f.Vault.HoldAfter(8)
	f.Peers.Get("--faults", faults, "--beta", "0", "--patience", "1h")
	var common []int64
	if !Until(func() bool {
		theirs := savedChunks(f.Peers[1])
		common = slices.DeleteFunc(savedChunks(p0), func(c int64) bool { return !slices.Contains(theirs, c) })
		return len(common) > 0
	}) {
		f.Fatalf("the peers saved no chunk in common:\n%s", p0.Output())
	}
	staged, err := os.OpenFile(state.StagePath(p0.Out), os.O_WRONLY, 0)
	f.Must(err)
	at := common[0] * ChunkSize
	_, err = staged.WriteAt([]byte{data[at] ^ 1}, at)
	f.Must(err)
	f.Must(staged.Close())
	resume()

	f.Peers.AwaitExit(0)
	f.Peers.AwaitDone()
	p0.Await(fmt.Sprintf(`"done","digest":"blake3:%x"`, blake3.Sum256(data)))
	if bill := f.Vault.TakeBill(); bill.Total != chunks {
		f.Errorf("%d chunks were billed, of %d", bill.Total, chunks)
	}
}

// The others are fed next to nothing tonight, which must not be taken for all that their links can do.
func TestAPeerThatLostAFileIsServedInFullOnAQuietNight(t *testing.T) {
	Run(t, 3, func(f *Fleet) {
		night := func() {
			f.Peers.Get("--faults", "byzantine", "--beta", "0.34", "--linger", "1h")
			f.Peers.AwaitDone()
			for _, p := range f.Peers {
				p.Stop()
				p.AwaitExit(0)
				f.Mete("verify", p.Out).Await(p.Events(event.Done)[0].Digest)
			}
		}
		f.Vault.Config.SealPieceChunks = 4
		f.Vault.Put("large", Chunks(4000, "large"))
		f.Vault.Put("notes", Chunks(30, "first"))
		night()
		f.Vault.Put("notes", Chunks(40, "later"))
		f.Must(os.Remove(filepath.Join(f.Peers[0].Out, "large")))
		night()
	})
}

func TestRotThatAPeerFindsIsMendedInTheVersionInUse(t *testing.T) {
	Run(t, 2, func(f *Fleet) {
		data, p0, p1 := Chunks(3000, "a"), f.Peers[0], f.Peers[1]
		flags := []string{"--beta", "0.5", "--every", "1s", "--settle", "0s"}
		f.Vault.Put("big", data)
		f.Peers.Agent(flags...)
		f.Peers.AwaitCurrent()
		first := f.Vault.Sum()
		data[0]++
		f.Vault.Put("big", data)
		f.Peers.AwaitCurrent(first)
		p1.Stop()
		f.Must(os.RemoveAll(p1.Out))
		data[2000*ChunkSize]++
		f.Must(os.WriteFile(filepath.Join(p0.Out, "current", "big"), data, 0))
		rotten, err := TreeSum(filepath.Join(p0.Out, "current"))
		f.Must(err)
		p1.Agent(flags...)
		p0.AwaitCurrent(rotten)
	})
}
