package fleettest

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"mete/internal/testsize"
)

// A naming is what tells a peer which files a release has.
type naming string

const (
	byListing naming = "listing"
	byBoth    naming = "listing and list"
	byList    naming = "list"
	bySeal    naming = "seal"
)

type releaseCase struct {
	dialect
	naming
	command, marker string
	selects         bool
}

func (c releaseCase) hasList() bool { return c.naming == byBoth || c.naming == byList }

// A mishap befalls the second of two releases.
type mishap struct {
	name                        string
	harmless                    bool // the second release must arrive all the same
	needsMarker, needsSelection bool
	applies                     func(releaseCase) bool
	begin                       func(*nights)
}

func overHTTP(c releaseCase) bool { return c.dialect != asPath }

var mishaps = []mishap{
	{name: "none", harmless: true, begin: func(n *nights) { n.publish(2) }},
	{name: "an excluded file keeps changing", harmless: true, needsSelection: true, applies: overHTTP, begin: func(n *nights) {
		n.publish(2)
		n.atEachRequest(func(count int) { n.put("skip/log", make([]byte, count)) })
	}},
	{name: "the list is cut", applies: releaseCase.hasList, begin: func(n *nights) {
		n.publish(2)
		files := releaseOf(2)
		delete(files, ".hidden")
		n.writeList(files)
	}},
	{name: "a folder is denied", applies: releaseCase.isPlainServer, begin: func(n *nights) {
		n.denies.Store(true)
		n.publish(2)
	}},
	{name: "the upload pauses", needsMarker: true, begin: (*nights).uploadHalf},
	{name: "a page answers for the marker", needsMarker: true, applies: releaseCase.isPlainServer, begin: func(n *nights) {
		n.fallback.Store(true)
		n.uploadHalf()
	}},
	{name: "the upload ends in mid-look", needsMarker: true, applies: func(c releaseCase) bool { return overHTTP(c) && c.naming != bySeal }, begin: func(n *nights) {
		n.uploadHalf()
		n.atEachRequest(func(count int) {
			if count == 2 {
				n.publish(2)
			}
		})
	}},
}

// Whatever the vault, the manifest and the command, the copy is only ever one whole release.
// Each combination of those meets each mishap. Markers and selections take turns, to keep the test short.
func TestTheCopyIsAWholeRelease(t *testing.T) {
	t.Parallel()
	for i, m := range mishaps {
		for j, d := range []dialect{asPath, asMeteVault, asNginx, asHTML, asS3, asAzure} {
			for k, by := range []naming{byListing, byBoth, byList, bySeal} {
				for l, command := range []string{"get", "agent"} {
					markers := []string{"READY", ".ready", ""}
					if m.needsMarker {
						markers = markers[:2]
					}
					c := releaseCase{d, by, command, markers[(i+j+k+l)%len(markers)], m.needsSelection || (i+j/2+k/2+l)%2 == 0}
					if m.applies == nil || m.applies(c) {
						t.Run(fmt.Sprintf("%s/%v", m.name, c), func(t *testing.T) {
							testsize.Sample(t, 3)
							Run(t, 1, func(f *Fleet) { (&nights{site: newSite(f, d), c: c}).play(m) })
						})
					}
				}
			}
		}
	}
}

// nights plays the publisher of two releases.
type nights struct {
	*site
	c  releaseCase
	mu sync.Mutex // of atEachRequest
}

func releaseOf(night int) map[string][]byte {
	files := map[string][]byte{"a": Chunks(2, fmt.Sprint("a", night)), ".hidden": Chunks(1, "hidden"), "sub/b": Chunks(1, "b"), "skip/log": Chunks(1, "log")}
	files[fmt.Sprint("only", night)] = Chunks(1, fmt.Sprint("only", night))
	if night == 2 {
		files[".new"] = Chunks(1, "new")
	}
	return files
}

func (n *nights) play(m mishap) {
	p := n.Peers[0]
	n.publish(1)
	n.awaitRelease(1)
	if m.begin(n); !m.harmless {
		if n.c.command == "get" {
			n.launch()
		}
		n.watchWhile(10*lookEvery, func(shown int) bool { return shown == 1 })
		if n.shown() == 0 {
			p.fatalf("shows no whole release")
		}
		n.before.Store(nil)
		n.denies.Store(false)
		n.fallback.Store(false)
		n.publish(2)
	}
	n.awaitRelease(2)
}

func (n *nights) launch() {
	p := n.Peers[0]
	if p.Process != nil {
		p.Stop()
	}
	list := filepath.Join(n.Dir, "sums")
	flags := append(map[naming][]string{byBoth: {"--checksums", list}, byList: {"--checksums", list, "--files-from-checksums"},
		bySeal: {"--seal", filepath.Join(n.Dir, "seal")}}[n.c.naming], "--trust-mtime")
	if n.c.marker != "" {
		flags = append(flags, "--marker", n.c.marker)
	}
	if n.c.selects {
		flags = append(flags, "--exclude", "/skip/log")
	}
	if n.c.command == "agent" {
		flags = append(flags, "--every", lookEvery.String(), "--settle", "500ms")
	}
	n.start(p, n.c.command, flags...)
}

// awaitRelease allows the copy to show only the release before, until it shows this one.
func (n *nights) awaitRelease(night int) {
	p := n.Peers[0]
	if p.Process == nil || n.c.command == "get" {
		n.launch()
	}
	if n.c.command == "get" {
		p.AwaitExit(0)
	}
	n.watchWhile(5*time.Minute, func(shown int) bool { return shown == night-1 })
	if got := n.shown(); got != night {
		p.fatalf("shows release %d, not %d", got, night)
	}
}

const lookEvery = 2 * time.Second

func (n *nights) watchWhile(longest time.Duration, goOn func(shown int) bool) {
	for began := time.Now(); goOn(n.shown()) && !n.Peers[0].Exited() && time.Since(began) < longest; {
		time.Sleep(lookEvery / 4)
	}
}

// shown returns the release that the copy is, or 0.
func (n *nights) shown() int {
	root, got := n.Peers[0].Out, map[string][]byte{}
	if n.c.command == "agent" {
		root, _ = filepath.EvalSymlinks(filepath.Join(root, "current"))
	}
	EachFile(root, func(name string, data []byte) { got[strings.TrimPrefix(name, "/")] = data })
	delete(got, n.c.marker)
	for night := 1; night <= 2; night++ {
		want := releaseOf(night)
		maps.DeleteFunc(want, func(name string, _ []byte) bool {
			return n.c.selects && name == "skip/log" || name[0] == '.' && n.isPlainServer() && n.c.naming == byListing
		})
		if maps.EqualFunc(got, want, bytes.Equal) {
			return night
		}
	}
	return 0
}

func (n *nights) removeMarker() {
	if n.c.marker != "" {
		n.Must(os.RemoveAll(n.path(n.c.marker)))
	}
}

func (n *nights) publish(night int) {
	n.removeMarker()
	n.Must(os.RemoveAll(n.path(fmt.Sprint("only", night-1))))
	for name, data := range releaseOf(night) {
		if was, _ := os.ReadFile(n.path(name)); !bytes.Equal(was, data) {
			n.put(name, data)
		}
	}
	if n.writeList(releaseOf(night)); n.c.naming == bySeal {
		n.Mete("seal", "--from", n.path(""), "--out", filepath.Join(n.Dir, "seal"), "--chunk-size", fmt.Sprint(ChunkSize))
	}
	if n.c.marker != "" {
		n.put(n.c.marker, fmt.Append(nil, n.writes.Load()))
	}
}

// uploadHalf leaves the vault and the list in agreement, with one file of the second release.
func (n *nights) uploadHalf() {
	n.removeMarker()
	files := releaseOf(1)
	files["a"] = releaseOf(2)["a"]
	delete(files, "only1")
	n.put("a", files["a"])
	n.Must(os.Remove(n.path("only1")))
	n.writeList(files)
}

func (n *nights) writeList(files map[string][]byte) {
	var text []byte
	for _, name := range slices.Sorted(maps.Keys(files)) {
		text = fmt.Appendf(text, "%x  %s\n", sha256.Sum256(files[name]), name)
	}
	n.WriteFile("sums", text)
}

func (n *nights) atEachRequest(act func(count int)) {
	count := 0
	n.before.Store(new(func() {
		n.mu.Lock()
		defer n.mu.Unlock()
		count++
		act(count)
	}))
}
