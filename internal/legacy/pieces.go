package legacy

import (
	"cmp"
	"crypto/sha256"
	"errors"
	"io"
	"iter"
	"maps"
	"os"
	"slices"
	"time"

	"mete/internal/dataset"
	"mete/internal/disk"
	"mete/internal/facts"
	"mete/internal/job"
	"mete/internal/state"
	"mete/internal/store"
)

// An oldJob is the record of an earlier release, whose facts are being added to a log.
type oldJob struct {
	*job.Job
	record
	*marks
	home    state.Folder
	past    store.Past
	host    string // of the vault. Releases d013375 and 0790001 named none, and are known by that
	reader  string // see readReader
	retimed map[string]uint32

	log *facts.Log
	at  int64
	err error // the first failure to read or write

	common facts.Evidence
	quorum facts.Evidence // of a piece that votes settled
	table  []byte         // as much as the job had of its seal's
}

// candidate is the evidence for bytes that only a hash or a seal can make sure.
var candidate = facts.Evidence{Kind: facts.Told, Forgeable: true, Guessed: true}

// addPieces states what is known of each whole piece.
func (j *oldJob) addPieces() {
	j.begin()
	roots := map[int]dataset.Hash{}
	if j.finished { // its roots stay true, though a later run found the bytes missing
		maps.Copy(roots, j.past.Lost)
	}
	for _, p := range j.past.Pieces {
		if p.Settled {
			roots[p.Index] = p.Root
		} else if roots[p.Index] != p.Root {
			j.addPiece(p.Index, p.Root, candidate)
		}
	}
	_, repairing, err := disk.Stat(j.home.FS, state.Stage.In(j.dir))
	j.err = cmp.Or(j.err, err)
	for _, piece := range slices.Sorted(maps.Keys(roots)) {
		if j.finished && repairing && j.past.Fickle[piece] { // a repair gave another root, which nothing has judged
			j.addPiece(piece, roots[piece], candidate)
		} else {
			j.addSettled(piece, roots[piece])
		}
	}
}

// begin works out what all the job's evidence has in common.
func (j *oldJob) begin() {
	j.common = facts.Evidence{At: j.at, Job: facts.IDOf(j.id), Seal: facts.SealOf(j.Job), Origin: facts.Origin{Host: j.host}, Exposed: j.exposed}
	if j.written != 0 && !j.Files.ContainsFunc(func(f dataset.File) bool { return f.Written != 0 }) {
		j.common.Listed = time.Unix(0, j.written).Unix()
	}
	if j.Rule == job.Seal && !j.finished {
		table, err := disk.ReadFile(j.home.FS, state.SealTable.In(j.dir))
		j.table, j.err = table, cmp.Or(j.err, unlessLost(err))
	}

	j.quorum = facts.Evidence{Kind: facts.Voted, Liars: j.Declaration.Liars}
	smallQuorums := j.RestsOnOrders()
	if _, drawn := j.Drawn(); smallQuorums || j.atRisk {
		j.quorum.Risk = j.Declaration.Risk
		// Release 0790001 drew no seed. Release 991d55c, which alone named a host and packed no files, took over its quorums unchecked.
		j.quorum.OrdersKnown = j.TrustOrders || smallQuorums && !drawn || j.atRisk && j.host != "" && !j.Packed
		// Later releases took over those pieces in turn, and the record does not say which job first settled a piece.
		j.quorum.SeedUnproven = j.atRisk && !j.quorum.OrdersKnown
	}
}

func (j *oldJob) addSettled(piece int, root dataset.Hash) {
	r, marked := j.reads[piece]
	// Release 0790001 did not say what it had read, and it took back its verdicts if votes went against a read.
	read := marked && (r.root == root || r.rootless && (j.finished || !j.pardoned))
	var all []facts.Evidence
	if j.readsAll() {
		why := j.ownRead(ownRead{})
		why.Guessed = j.borrowed[piece] && !j.finished && len(j.SealPages) == 0 // it was a read of a file with another hash
		all = append(all, why)
	} else if read && !j.borrowed[piece] {
		all = append(all, j.ownRead(r))
	}
	if why, ok := j.verdict(piece, root, read); ok {
		all = append(all, why)
	} else if all == nil {
		all = append(all, candidate)
	}
	awaited := j.awaits[piece]
	for e, root := range j.extents(piece, root) {
		for _, why := range all {
			why.Final = j.finished && why != candidate
			j.addExtent(e, root, why)
		}
		if sum := j.Files.At(e.File).Checksum; j.finished && sum.Trusted() && !sum.Presumed() && (!awaited || !j.mismatched[e.File]) {
			j.addExtent(e, root, facts.Evidence{Kind: facts.Summed, Final: true})
		}
	}
	if j.Rule == job.Crash {
		j.addReadHashes(piece, j.readHashes[piece]...)
	} else if own := j.ownChunks[cut{piece, root}]; own != nil && (!read || j.borrowed[piece]) {
		for e, root := range j.extents(piece, root) {
			j.addOwnChunks(piece, e, root, own)
		}
	}
}

// ownRead is the evidence of a read that this disk has on record. It names its reader only if this very job made it, or votes have borne it out.
func (j *oldJob) ownRead(r ownRead) facts.Evidence {
	why := facts.Evidence{Kind: facts.Read}
	if !r.takenOver && !r.rootless {
		why.Reader.Name = j.reader
	}
	return why
}

// verdict returns what stands behind a settled piece besides this peer's own read, if anything does.
func (j *oldJob) verdict(piece int, root dataset.Hash, read bool) (why facts.Evidence, ok bool) {
	switch waits, marked := j.awaits[piece]; {
	case j.Rule == job.Seal: // a piece that this peer read was settled before the table had come
		listed := j.finished || job.JoinRoots(j.sealedRoots(piece)) == root
		return facts.Evidence{Kind: facts.Sealed}, listed || !read && !j.bare[piece]
	case j.readsAll():
		return facts.Evidence{Kind: facts.Sealed}, len(j.SealPages) > 0 // it held each read to its seal at once
	case j.credulous() && (read || !j.Alone() || !j.Declaration.Byzantine):
		return facts.Evidence{Kind: facts.Told}, true
	case j.Rule == job.Direct:
		return why, false
	case marked:
		return j.quorum, !waits
	}
	// Not every release marked the reads that waited for a quorum, and a bad block may have taken a mark.
	return j.quorum, j.finished || !read && !j.bare[piece] && !j.reads[piece].rootless
}

// readsAll reports whether each settled piece is this peer's own read. Under the direct rule, release 0790001 also took over what its declaration let it take from peers.
func (j *oldJob) readsAll() bool {
	return j.Rule == job.Direct && (j.host != "" || j.Declaration.Byzantine && j.Declaration.Beta >= 0.5)
}

// credulous reports whether the job settled a piece on any one member's word.
func (j *oldJob) credulous() bool {
	return !j.Declaration.Byzantine || j.Rule.Signed() && j.Liars == 0
}

// sealedRoots returns what the job's table says of a piece, or one zero if the table has not come that far.
func (j *oldJob) sealedRoots(piece int) []dataset.Hash {
	if first, _ := j.Pages(); piece < first {
		if roots := j.SealedRoots(piece, j.table); roots != nil {
			return roots
		}
	}
	return make([]dataset.Hash, 1)
}

func (j *oldJob) addPiece(piece int, root dataset.Hash, why facts.Evidence) {
	for e, root := range j.extents(piece, root) {
		j.addExtent(e, root, why)
	}
}

// extents yields each extent of a piece that has this root, with its own root. It yields none if those of a pack are lost.
func (j *oldJob) extents(piece int, root dataset.Hash) iter.Seq2[dataset.Extent, dataset.Hash] {
	if !j.Layout.Piece(piece).Pack {
		return j.membersOf(piece, root[:])
	}
	roots := j.packs[root]
	if roots == nil { // the journal has lost them, but the bytes may be here
		var all []dataset.Hash
		for e := range j.Layout.Extents(piece) {
			all = append(all, j.ExtentRoot(e, j.readExtent(e, func([]byte) bool { return true })))
			roots = append(roots, all[len(all)-1][:j.RootSize()]...)
		}
		if job.JoinRoots(all) != root {
			roots = nil
		}
	}
	return j.membersOf(piece, roots)
}

// membersOf yields each extent of a piece that has a root in a list, in which each is cut to the job's RootSize.
func (j *oldJob) membersOf(piece int, roots []byte) iter.Seq2[dataset.Extent, dataset.Hash] {
	return func(yield func(dataset.Extent, dataset.Hash) bool) {
		rest := roots
		for e := range j.Layout.Extents(piece) {
			var root dataset.Hash
			if rest = rest[copy(root[:j.RootSize()], rest):]; root != (dataset.Hash{}) && !yield(e, root) {
				return
			}
		}
	}
}

// addReadHashes states this peer's own reads under the crash rule, whose roots do not show whose bytes they are.
func (j *oldJob) addReadHashes(piece int, lists ...[]byte) {
	at := 0
	for e := range j.Layout.Extents(piece) {
		var last dataset.Hash
		for _, list := range lists {
			if len(list) >= at+readHashSize && [readHashSize]byte(list[at:]) != [readHashSize]byte{} {
				copy(last[:readHashSize], list[at:])
			}
		}
		if at += readHashSize; last != (dataset.Hash{}) {
			j.add(e, job.Hasher{Kind: job.BLAKE3}, last, facts.Evidence{Kind: facts.Read, Final: j.finished})
		}
	}
}

// addOwnChunks states this peer's own reads in an extent whose piece also has chunks from other peers.
// The record has no hash of such a read, so unless it is the whole extent, the bytes are hashed now.
func (j *oldJob) addOwnChunks(piece int, e dataset.Extent, root dataset.Hash, own chunkBits) {
	first := j.Layout.Piece(piece).FirstChunk
	var read []dataset.Extent
	for chunk := range j.chunksIn(piece, e.At, e.At+e.Size) {
		if own.has(int(chunk.FirstChunk - first)) {
			read = append(read, chunk)
		}
	}
	why := j.ownRead(ownRead{takenOver: true})
	if why.Final = j.finished; len(read) == e.Chunks {
		j.addExtent(e, root, why)
	} else if len(read) > 0 {
		data := j.readExtent(e, func(data []byte) bool { return j.ExtentRoot(e, data) == root })
		for i := 0; i < len(read) && data != nil; i++ {
			j.addBytes(read[i], data[read[i].At-e.At:][:read[i].Size], why)
		}
	}
}

// readExtent returns the bytes in an extent's place, on the job's stage or at the output, if they are the wanted ones. Otherwise it returns nil.
func (j *oldJob) readExtent(e dataset.Extent, wanted func([]byte) bool) []byte {
	folders := []string{state.Stage.In(j.dir)}
	if j.finished {
		folders = append(folders, j.home.Out)
	}
	data := make([]byte, e.Size)
	for _, folder := range folders {
		name := disk.Join(folder, j.Files.At(e.File).Name)
		if info, exists, err := disk.Stat(j.home.FS, name); !exists || info.Type != 0 {
			j.err = cmp.Or(j.err, unlessLost(err))
			continue
		}
		f, err := j.home.FS.OpenFile(name, os.O_RDONLY)
		if err == nil {
			_, err = f.ReadAt(data, e.Offset)
			f.Close()
		}
		if j.err = cmp.Or(j.err, unlessLost(err)); err == nil && wanted(data) {
			return data
		}
	}
	return nil
}

// unlessLost returns nil for an error that says the bytes are gone, as no later try would find them either.
func unlessLost(err error) error {
	if disk.Missing(err) || disk.Damaged(err) || errors.Is(err, io.EOF) || errors.Is(err, os.ErrPermission) {
		return nil
	}
	return err
}

func (j *oldJob) addExtent(e dataset.Extent, root dataset.Hash, why facts.Evidence) {
	j.add(e, j.HasherOf(e.File), root, why)
}

func (j *oldJob) addBytes(e dataset.Extent, data []byte, why facts.Evidence) {
	j.add(e, job.Hasher{Kind: job.SHA256}, sha256.Sum256(data), why)
}

// add states one fact, with all that the job's record says of its file.
func (j *oldJob) add(e dataset.Extent, hasher job.Hasher, hash dataset.Hash, why facts.Evidence) {
	f := j.Files.At(e.File)
	if f.Seal || j.err != nil {
		return
	}
	why.At, why.Job, why.Seal, why.Origin, why.Exposed = j.common.At, j.common.Job, j.common.Seal, j.common.Origin, j.common.Exposed
	why.Forgeable = why.Forgeable || hasher.Kind == job.XXH3
	why.Unpinned = why.Partial && len(j.SealPages) > 0
	why.Mirrored = j.Mirrored && f.Checksum.Trusted()
	why.Guarded = !j.Unguarded(e.File) && (j.Rule == job.Seal || len(j.SealPages) == 0) // the direct rule holds each read to its seal at once
	if renamed := j.renamed[e.File] || j.allRenamed && f.Checksum.Trusted(); renamed && !j.finished && why.Kind != facts.Read {
		why.Guessed = true
	}
	fact := facts.Fact{File: facts.Key(f), Off: e.Offset, Len: int64(e.Size), Hasher: hasher, Hash: hash, Why: &why}
	j.err = j.log.Add(fact)
	if written, again := j.retimed[f.Name]; again && j.err == nil {
		f.Written = written
		fact.File = facts.Key(f)
		j.err = j.log.Add(fact)
	}
}
