package fleettest

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"flag"
	"fmt"
	"io/fs"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"mete/internal/depot"
	"mete/internal/event"
	"mete/internal/fleet"
	"mete/internal/state"
	"mete/internal/testsize"
)

var sequences = flag.Int("sequences", testsize.Pick(8, 32), "how many sequences of runs to hold to the vault's meter")

var firstSequence = flag.Int("first-sequence", 0, "the seed of the first of those")

// A chunkID names a chunk by its content, whatever its file is called.
type chunkID struct {
	content string // the seed of its file's bytes
	nth     int
}

// A proof is what a run is given to check the data by.
type proof int

const (
	noProof proof = iota
	hashes
	vaultsSeal // made with the vault's URL, so it has the vault's versions
	ownSeal    // made without, so its versions can be compared with no others
)

// declarations are in order: a run may trust what a later one took from other peers.
var declarations = [][]string{
	{"--faults", "crash", "--beta", "0.34"},
	{"--faults", "byzantine", "--beta", "0.34"},
	{"--faults", "byzantine", "--beta", "0.5"}, // the direct rule
}

// terms are what one run differs from another by.
type terms struct {
	level, members, sealPiece int
	proof                     proof
	marked                    contents // it has hashes, and some peer may have taken these by those alone
}

// contents is a set with a bit for each content, in the order in which they were put.
type contents uint64

func only(content string) contents {
	_, nth, _ := strings.Cut(content, "#")
	if n, err := strconv.Atoi(nth); err == nil {
		return 1 << n
	}
	return 0
}

// A holding is how a peer came by a chunk that its disk has.
type holding struct {
	served  time.Time // when the vault last gave it to this peer, if it has
	paid    bool      // and the peer then had the promised time to make it durable
	own     bool      // and its piece was then whole, so that it counts as this peer's own read
	savedBy []terms   // the runs that called it saved
	readBy  terms

	// renamed says that its file has been renamed under a seal, and that no run has saved it since. Only a manifest shows it to be that file's.
	renamed bool
	// rotated says that another file has taken its file's name. A seal then finds only whole pieces, by their roots.
	rotated bool
	// unjudged says that it was read under a seal, and that only runs with hashes have saved it since. Nothing then shows which version it is of.
	unjudged bool
	// pieces are the longer ones in which it was paid for or saved, as ranges of its file's chunks. One hash names all of such a piece.
	pieces [][2]int
}

// owed reports whether a run on these terms has proof of the chunk, and so must not ask the vault for it.
func (h *holding) owed(content string, now terms) bool {
	comparable := func(was terms) bool {
		return was.proof != ownSeal || now.proof == ownSeal && was.sealPiece == now.sealPiece
	}
	if h.paid && (h.savedBy == nil || h.renamed) && comparable(h.readBy) && (h.readBy.proof == now.proof || h.readBy.proof <= hashes && now.proof <= vaultsSeal) {
		return true
	}
	return slices.ContainsFunc(h.savedBy, func(was terms) bool {
		switch {
		case (h.renamed || h.unjudged || was.marked&only(content) != 0 && !(h.own && comparable(h.readBy))) && now.proof == noProof:
			return false
		case h.renamed && h.rotated && now.proof == hashes: // no seal has shown whose it is, and no record under its old name has a hash
			return false
		case now.level < 2 && now.proof >= vaultsSeal:
			return !h.rotated || was.proof >= vaultsSeal && was.sealPiece == now.sealPiece
		case !comparable(was):
			return false
		case now.level == 2:
			return h.own && comparable(h.readBy)
		}
		return h.own && comparable(h.readBy) || now.proof == hashes || now.level == 0 || was.level >= now.level && was.members == now.members
	})
}

// A sequence is some runs of one fleet at the same outputs, and a model of what each disk holds.
type sequence struct {
	*Fleet
	*rand.Rand
	members Peers
	files   map[string]string // the content of each, by name
	sizes   map[string]int    // in chunks, by content

	mu    sync.Mutex
	now   terms
	disks map[string]map[chunkID]*holding
	again map[string][]chunkID
	// unversioned has the files that were last known by a seal's versions or by other names, and byHash says that a run then took
	// them up by their hashes. Until that run is done, they are good for no run that lacks the hashes.
	unversioned, marked contents // see terms for the second
	byHash              bool

	// more draws rotations, stale lists, --reuse and early restarts. It is nil in the sequences that were recorded without those.
	more *rand.Rand
	// lent is the content that this run's --reuse folder has, and stale the one for which its list has an old hash.
	lent, stale string
	list        string // the last list of hashes, if the last run had it
	rotated     bool
}

func (s *sequence) put(name string, chunks int) {
	content := fmt.Sprint(name, "#", len(s.sizes))
	s.files[name], s.sizes[content] = content, chunks
	s.Vault.Put(name, Chunks(chunks, content))
}

func (s *sequence) names() []string { return slices.Sorted(maps.Keys(s.files)) }

func (s *sequence) holding(peer string, id chunkID) *holding {
	if s.disks[peer] == nil {
		s.disks[peer] = map[chunkID]*holding{}
	}
	if s.disks[peer][id] == nil {
		s.disks[peer][id] = new(holding)
	}
	return s.disks[peer][id]
}

func (s *sequence) served(peer, file string, nth int64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	id := chunkID{s.files[file], int(nth)}
	h := s.holding(peer, id)
	lent := id.content == s.lent && s.now.level < 2 && s.now.proof != noProof
	// A run whose list is stale looks for the cause of the failure, and may read any chunk for that. The next is held to what was saved.
	if s.stale == "" && (lent || h.owed(id.content, s.now) && !(s.byHash && s.now.proof != hashes)) {
		s.again[peer] = append(s.again[peer], id)
		s.Logf("%s buys %v again: %+v", peer, id, []any{h.paid, h.readBy, h.savedBy})
	}
	h.unjudged = s.now.proof >= vaultsSeal && h.savedBy == nil
	h.served, h.paid, h.own, h.readBy = time.Now(), false, false, s.now
}

// draws reports whether something that has a chance of one in n is to happen.
func (s *sequence) draws(n int) bool { return s.more != nil && s.more.IntN(n) == 0 }

// change makes one change to the fleet, the data or a disk.
func (s *sequence) change(last bool) {
	name := s.names()[s.IntN(len(s.files))]
	if !s.rotated && s.draws(4) { // a second rotation would give a name its old hash under a new version, which may be stale
		s.rotate()
		return
	} else if s.list != "" && !last && s.draws(2) {
		s.Log("changing", name, "but not the list")
		s.put(name, s.sizes[s.files[name]])
		s.now.proof, s.stale = hashes, s.files[name]
		return
	}
	switch s.IntN(6) {
	case 0:
		added := fmt.Sprint("p", len(s.members))
		s.Log("adding", added)
		s.Edit("add", added, added+":7946", "region0")
		s.members = append(s.members, s.Follower(added, "--key", fleet.KeyPath(s.Dir, added)))
	case 1:
		s.Log("changing", name)
		s.put(name, s.sizes[s.files[name]])
	case 2:
		s.rename(name)
	case 3:
		s.damage(s.members[s.IntN(len(s.members))], s.files[name])
	}
}

// rename gives a file a name that sorts next to its old one. Only a manifest of one kind, before and after, shows it to be the same.
func (s *sequence) rename(name string) {
	s.move(name, name+"x")
}

// rotate has the last two files, which are of one size, take each other's names.
func (s *sequence) rotate() {
	names := s.names()
	one, other := names[len(names)-2], names[len(names)-1]
	s.move(one, "spare")
	s.move(other, one)
	s.move("spare", other)
	s.rotated = true
	for _, disk := range s.disks {
		for id, h := range disk {
			h.rotated = id.content == s.files[one] || id.content == s.files[other]
		}
	}
}

func (s *sequence) move(name, to string) {
	s.Log("renaming", name, "to", to)
	content := s.files[name]
	s.unversioned |= only(content)
	s.Must(os.Rename(filepath.Join(s.Dir, DataName, name), filepath.Join(s.Dir, DataName, to)))
	delete(s.files, name)
	s.files[to] = content
	for _, disk := range s.disks {
		for id, h := range disk {
			if id.content == content {
				*h = holding{pieces: h.pieces, renamed: s.now.proof >= vaultsSeal, savedBy: slices.DeleteFunc(h.savedBy, func(was terms) bool {
					return was.proof != s.now.proof || was.proof == noProof || was.level == 2 || s.now.level == 2
				})}
			}
		}
	}
}

// Damage costs the piece around it. Up to shortPiece chunks, the model does not look at where the pieces lie.
const shortPiece = 12

// damage flips a bit of one chunk, wherever a peer's disk has it in its place.
func (s *sequence) damage(p *Peer, content string) {
	nth := s.IntN(s.sizes[content])
	s.Log("damaging", p.Name, content, nth)
	want := Chunks(nth+1, content)[nth*ChunkSize:]
	for _, root := range []string{p.Out, state.Dir(p.Out)} {
		_ = filepath.WalkDir(root, func(path string, entry fs.DirEntry, _ error) error {
			if data, _ := os.ReadFile(path); len(data) > nth*ChunkSize && bytes.HasPrefix(data[nth*ChunkSize:], want) {
				data[nth*ChunkSize] ^= 1
				s.Must(os.Chmod(path, 0o644))
				s.Must(os.WriteFile(path, data, 0))
			}
			return nil
		})
	}
	maps.DeleteFunc(s.disks[p.Name], func(id chunkID, h *holding) bool {
		return id.content == content && (max(id.nth-nth, nth-id.nth) < shortPiece || slices.ContainsFunc(h.pieces, func(p [2]int) bool { return p[0] <= nth && nth < p[1] }))
	})
}

// flags makes the manifest of the next run.
func (s *sequence) flags() []string {
	flags := slices.Concat(declarations[s.now.level], stay)
	if s.lent = ""; s.stale == "" && s.draws(4) {
		name := s.names()[s.more.IntN(len(s.files))]
		s.Log("lending", name)
		s.lent = s.files[name]
		s.Must(os.RemoveAll(filepath.Join(s.Dir, "lent")))
		s.WriteFile("lent/moved/"+name, Chunks(s.sizes[s.lent], s.lent))
		flags = append(flags, "--reuse", filepath.Join(s.Dir, "lent"))
	}
	if s.stale == "" {
		s.list = ""
	}
	switch data := filepath.Join(s.Dir, DataName); s.now.proof {
	case hashes:
		var list strings.Builder
		s.Must(EachFile(data, func(name string, data []byte) {
			fmt.Fprintf(&list, "%x  %s\n", sha256.Sum256(data), filepath.Base(name))
		}))
		s.list = cmp.Or(s.list, list.String())
		return append(flags, "--checksums", s.WriteFile("sums", []byte(s.list)))
	case vaultsSeal, ownSeal:
		seal := filepath.Join(s.Dir, "seal")
		command := []string{"seal", "--from", data, "--out", seal, "--chunk-size", fmt.Sprint(ChunkSize), "--piece-size", fmt.Sprint(s.now.sealPiece * ChunkSize)}
		if s.now.proof == vaultsSeal {
			command = append(command, s.Vault.URL("sealer"))
		}
		s.Mete(command...)
		return append(flags, "--seal", seal)
	}
	return flags
}

// An ending is how a run stops.
type ending int

const (
	signalled ending = iota
	killed
	powerCut
)

// stop ends a peer's run. For a kill it then puts the logs back as they were, which undoes the
// last sync. A power cut also takes the log that is never synced.
func (s *sequence) stop(p *Peer, how ending) {
	synctest.Wait()
	s.noteDurable(p)
	logs := map[string][]byte{}
	for _, log := range []state.Name{state.Journal, state.Parts, state.Unsynced, state.Facts, state.FactsCopy} {
		if data, err := os.ReadFile(log.In(state.Dir(p.Out))); err == nil && how != signalled {
			if logs[log.In(state.Dir(p.Out))] = data; how == powerCut && log == state.Unsynced {
				logs[log.In(state.Dir(p.Out))] = nil
			}
		}
	}
	if p.Stop(); p.Count(DoneEvent) > 0 {
		p.AwaitDone()
		for _, h := range s.disks[p.Name] { // only this run's record is left
			h.rotated, h.unjudged = false, h.unjudged && s.now.proof == hashes
			h.savedBy, h.renamed, h.own, h.readBy = []terms{s.now}, false, h.own && (h.readBy == s.now || h.readBy.proof != ownSeal && s.now.proof != ownSeal), s.now
		}
		return
	}
	for path, data := range logs {
		s.Must(os.WriteFile(path, data, 0o600))
	}
}

// noteDurable adds to the model what a peer has called saved, and what it has had two seconds to keep.
func (s *sequence) noteDurable(p *Peer) {
	s.mu.Lock()
	defer s.mu.Unlock()
	var ids []chunkID
	for _, name := range s.names() {
		for nth := range s.sizes[s.files[name]] {
			ids = append(ids, chunkID{s.files[name], nth})
		}
	}
	for _, e := range p.Events(event.Saved) {
		for _, r := range e.Ranges {
			for _, id := range ids[r[0]:r[1]] {
				h := s.holding(p.Name, id)
				h.savedBy, h.renamed, h.unjudged = append(h.savedBy, s.now), false, h.unjudged && s.now.proof == hashes
			}
		}
	}
	past, err := depot.ReadPast(p.Out)
	s.Must(err)
	for piece, _ := past.Job.Pages(); piece > 0; piece-- {
		at, whole := past.Job.Layout.Piece(piece-1), true
		chunks := ids[at.FirstChunk:][:at.Chunks]
		for _, id := range chunks {
			h := s.holding(p.Name, id)
			paid := !h.served.IsZero() && time.Since(h.served) > 2*time.Second
			h.paid, whole = h.paid || paid, whole && paid
		}
		for _, id := range chunks {
			h := s.holding(p.Name, id)
			h.own = h.own || whole || h.paid && h.readBy == s.now && slices.Contains(h.savedBy, s.now)
			if at.Chunks > shortPiece && !at.Pack && (h.paid && h.readBy == s.now || slices.Contains(h.savedBy, s.now)) {
				h.pieces = append(h.pieces, [2]int{chunks[0].nth, chunks[0].nth + at.Chunks})
			}
		}
	}
}

// run starts every member on new terms, and stops them all. Only the last is sure to finish.
func (s *sequence) run(first, last bool) {
	s.now = terms{level: []int{0, 0, 1, 1, 2}[s.IntN(5)], proof: proof(s.IntN(4)), sealPiece: 2 + s.IntN(3)}
	if s.stale != "" { // the list is renewed, as the failure advises
		for _, disk := range s.disks {
			maps.DeleteFunc(disk, func(id chunkID, _ *holding) bool { return id.content == s.stale })
		}
		s.now.proof, s.stale = hashes, ""
	} else if !first {
		s.change(last)
	}
	s.now.members = len(s.members)
	if s.now.level == 1 && s.now.proof == noProof && s.now.members < 3 { // no quorum fits, so each reads all
		s.now.level = 2
	}
	var sealed contents
	if s.now.proof == ownSeal {
		sealed = 1<<len(s.sizes) - 1
	}
	s.byHash, s.unversioned = s.byHash || s.unversioned != 0 && s.now.proof == hashes, s.unversioned|sealed
	how := ending(s.IntN(3))
	s.Logf("run %+v, ending %d", s.now, how)
	flags := s.flags()
	if s.now.proof == hashes {
		s.marked |= s.unversioned | only(s.lent)
		s.now.marked = s.marked
	}
	if s.draws(3) { // alone, a member has little or none of a seal's table
		s.members[0].Get(flags...).Await(`"event":"start"`)
		if s.stop(s.members[0], how); how == powerCut { // what it was only just served is gone, however long the next start lasts
			s.mu.Lock()
			for _, h := range s.disks[s.members[0].Name] {
				h.served = time.Time{}
			}
			s.mu.Unlock()
		}
	}
	s.members.Get(flags...)
	s.members.Await(`"event":"start"`)
	if time.Sleep(time.Duration(s.IntN(9000)) * time.Millisecond); last || s.IntN(6) == 0 && s.stale == "" {
		s.members.AwaitDone()
		defer func() { s.byHash, s.unversioned = false, sealed }()
	}
	for _, p := range s.members {
		s.stop(p, how)
	}
	time.Sleep(10 * time.Second) // for the vault to see that its readers have gone
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, p := range s.members {
		if len(s.again[p.Name]) > 0 {
			p.fatalf("was served %v, though its disk had them", s.again[p.Name])
		}
		for _, h := range s.disks[p.Name] {
			h.served = time.Time{}
		}
	}
}

func newSequence(f *Fleet, seed int) *sequence {
	s := &sequence{Fleet: f, Rand: rand.New(rand.NewPCG(uint64(seed), 0)), members: slices.Clone(f.Peers), files: map[string]string{},
		sizes: map[string]int{}, disks: map[string]map[chunkID]*holding{}, again: map[string][]chunkID{}}
	f.Vault.Config.Rate, f.Vault.Config.OnRead = 8, s.served
	return s
}

func (s *sequence) play() {
	for n, chunks := range []int{200, 1, 1, 130, 45} {
		s.put(string(rune('a'+n)), chunks)
	}
	if s.more != nil {
		s.put("f", 45)
	}
	const runs = 4
	for run := range runs {
		s.run(run == 0, run == runs-1)
	}
}

func TestNoSequenceOfRunsBuysAChunkThatTheDiskCanProve(t *testing.T) {
	t.Parallel()
	for _, seed := range []int{110, 131, 145, 183} { // few others have a saved chunk that only a quorum's votes prove
		t.Run(fmt.Sprint(seed, " with votes"), func(t *testing.T) {
			testsize.Sample(t, 3)
			Run(t, 2+seed%2, func(f *Fleet) { newSequence(f, seed).play() })
		})
	}
	for seed := *firstSequence; seed < *firstSequence+*sequences; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			testsize.Sample(t, 3)
			Run(t, 2+seed%2, func(f *Fleet) { newSequence(f, seed).play() })
		})
		if seed%2 == seed/2%2 || *firstSequence != 0 { // half of the usual seeds, with fleets of both sizes
			t.Run(fmt.Sprint(seed, " with more kinds of change"), func(t *testing.T) {
				testsize.Sample(t, 3)
				playWidely(t, seed)
			})
		}
	}
}

func playWidely(t *testing.T, seed int) {
	Run(t, 2+seed%2, func(f *Fleet) {
		s := newSequence(f, seed)
		s.more = rand.New(rand.NewPCG(uint64(seed), 1))
		s.play()
	})
}

// A file is saved under a seal that was made without the vault, and then has its hash. It changes, and the list does not.
// In the second sequence only the list of an unfinished job shows that the hash is stale.
func TestAStaleListProvesNoBytesThatASealOnceHad(t *testing.T) {
	t.Parallel()
	for _, seed := range []int{77000228, 79000097} {
		t.Run(fmt.Sprint(seed), func(t *testing.T) { playWidely(t, seed) })
	}
}

func TestOwnReadsUnderTheDirectRuleAreMixedWithNoGuess(t *testing.T) {
	Run(t, 2, func(f *Fleet) { newSequence(f, 514).play() })
}

// Each of these once failed. In 1231 a file changes after an unfinished sealed job, whose bytes a later job tried beside its own reads.
// In 10660 a peer reads under a seal that was made without the vault, finishes twice with no seal, and then moves to the direct rule.
// In 40002 a sealed copy is damaged, and a job with no liars then brings a hash.
// In 7100016 a changed file is partly saved under a seal that was made without the vault, and the next such seal has another piece size.
// In 9400116 a file is changed and then renamed, and its first version was taken for the likeliest guess.
// In 9501315 a piece is completed under a hash with a chunk that was read without one, and its file is then renamed.
// 7200811 and 9400461 showed errors of the model: a piece of 16 chunks is damaged, and a renamed file loses its seal before that has judged it.
func TestSequencesThatOnceBoughtAChunkAgain(t *testing.T) {
	t.Parallel()
	for _, seed := range []int{547, 1138, 1231, 2047, 2206, 2294, 2312, 2331, 10660, 40002, 7100016, 7200811, 9400116, 9400461, 9501315} {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			testsize.Sample(t, 5)
			Run(t, 2+seed%2, func(f *Fleet) { newSequence(f, seed).play() })
		})
	}
}

// The same, by cause. A negative seed draws more kinds of change.
func TestRareSequencesThatOnceBoughtAChunkAgain(t *testing.T) {
	t.Parallel()
	for cause, seeds := range map[string][]int{
		"own reads under a seal, damage, and a hash under the direct rule": {31100114, -31100995, 31101243, 31101134, 31101303, 31101996},
		"a lent file, and a wrong guess at all of it":                      {-31100415, -31100809, -31101745},
		"a spot check, a kill and a later power cut":                       {-31100755},
		"a spot check of a file that a neighbour took by its hash":         {31101389},
		"an error of the model about a read that no seal has judged":       {32401256},
		"a corrected hash, and then the direct rule":                       {-31101671},
		"a guess of the direct rule over another job's bytes":              {32200194, 32301213},
		"an error of the model about rotated names":                        {-31101531},
	} {
		for _, seed := range seeds {
			t.Run(fmt.Sprint(cause, " ", seed), func(t *testing.T) {
				if testsize.Sample(t, 5); seed < 0 {
					playWidely(t, -seed)
				} else {
					Run(t, 2+seed%2, func(f *Fleet) { newSequence(f, seed).play() })
				}
			})
		}
	}
}
