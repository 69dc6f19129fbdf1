package depot

import (
	"encoding/binary"
	"slices"

	"mete/internal/bitset"
	"mete/internal/dataset"
	"mete/internal/disk"
	"mete/internal/job"
	"mete/internal/protocol/verify"
	"mete/internal/store"
)

// The store knows only the root of a pack. The journal also keeps the root of each of its members, so that
// a file can be checked, reused or repaired though another file of its pack has changed or is lost.

// MemberRoots are those of one pack, end to end, each cut to its job's RootSize.
type MemberRoots []byte

// EncodeMembers returns the MemberRoots of a pack whose extents have these roots.
func EncodeMembers(j *job.Job, roots []dataset.Hash) MemberRoots {
	m := make(MemberRoots, 0, len(roots)*j.RootSize())
	for n := range roots {
		m = append(m, roots[n][:j.RootSize()]...)
	}
	return m
}

// Root returns that of the pack's nth member, or zero if it is unknown.
func (m MemberRoots) Root(j *job.Job, nth int) (root dataset.Hash) {
	if size := j.RootSize(); (nth+1)*size <= len(m) {
		copy(root[:size], m[nth*size:])
	}
	return root
}

// NotePack records the members of the pack that has this root. It is durable no later than any piece that follows.
func NotePack(s *store.Store, root dataset.Hash, members MemberRoots) {
	s.Append(slices.Concat([]byte{packRecord}, root[:], members))
}

// Packs returns what NotePack recorded, by root.
func Packs(records [][]byte) map[dataset.Hash]MemberRoots {
	const head = 1 + len(dataset.Hash{})
	packs := map[dataset.Hash]MemberRoots{}
	for _, record := range records {
		if len(record) > head && record[0] == packRecord {
			packs[dataset.Hash(record[1:])] = record[head:]
		}
	}
	return packs
}

// KeepMembers is KeepRemnant for whole files of a pack, which need not have been read: they are held to their roots when they are used.
// The members that are not kept have a zero root.
func KeepMembers(s *store.Store, piece int, kept MemberRoots) {
	s.Append(append(numbered(membersRecord, piece), kept...))
}

func (d *Depot) recoverMembers(record []byte) {
	if piece := int64(binary.BigEndian.Uint32(record)); piece < int64(d.job.Layout.Pieces()) {
		d.keepMembers(int(piece), record[4:])
	}
}

// keepMembers makes a partial of the members that have a root. The lock is held.
func (d *Depot) keepMembers(piece int, kept MemberRoots) {
	d.partials.add(partial{run: run{Piece: uint32(piece)}, members: string(kept)})
}

// membersIn returns a pack with what another copy has of those kept files that are not among the chunks, as they have failed their roots. It is nil if there are none.
func (d *Depot) membersIn(folder string, piece int, partials []partial, chunks map[int][]byte) (data []byte) {
	for _, r := range partials {
		for e := range r.ranges(d.job) {
			if r.members == "" || chunks[e.At] != nil {
				continue
			} else if f, err := disk.OpenPlain(disk.Join(folder, d.job.Files.At(e.File).Name), int64(e.Size)); err == nil {
				if data == nil {
					data = make([]byte, d.job.Layout.Piece(piece).Size)
				}
				_, _ = f.ReadAt(e.Of(data), 0) // the root will tell
				f.Close()
			}
		}
	}
	return data
}

// KeptBytes returns, for each pack that began with only some of its files, the size of those.
func (d *Depot) KeptBytes() map[int]int {
	d.mu.Lock()
	defer d.mu.Unlock()
	kept, counted := map[int]int{}, bitset.New(d.job.Files.Len()) // several runs may have recorded a file
	for piece, partials := range d.partials {
		for _, r := range partials {
			for e := range r.ranges(d.job) {
				if r.members != "" && !counted.Has(e.File) {
					counted.Add(e.File)
					kept[piece] += e.Size
				}
			}
		}
	}
	return kept
}

// spareMembers follows a failed check of a piece. If that is a settled pack, its files that
// are still intact need not be read from the vault again. The lock is held.
func (d *Depot) spareMembers(piece int) {
	root, settled := d.SavedRoots(piece, piece+1)[piece]
	if !settled || !d.job.Layout.Piece(piece).Pack {
		return
	} else if d.packs[root] == nil {
		past, _ := store.ReadPast(d.Folder().FS, d.Folder().Out) // or else the whole pack is fetched
		d.packs = settledPacks(d.job, past.Records)
	}
	if members := d.packs[root]; members != nil {
		KeepMembers(d.Store, piece, members)
		d.keepMembers(piece, members)
	}
}

// settledPacks is Packs, unless what was settled may be forged.
func settledPacks(j *job.Job, records [][]byte) map[dataset.Hash]MemberRoots {
	if _, core := Left(j, records); verify.Testify(j, core).Pardoned {
		return nil
	}
	return Packs(records)
}

// spareCutPacks is spareMembers for those that a store has dropped as it opened. It keeps that on record, as the next opening will not know of them.
func spareCutPacks(j *job.Job, s *store.Store, r *store.Recovered) {
	if len(r.Cut) == 0 || !j.Layout.HasPacks() {
		return
	}
	packs := settledPacks(j, r.Records)
	for _, p := range r.Cut {
		if members := packs[p.Root]; members != nil {
			KeepMembers(s, p.Index, members)
		}
	}
}

// GiveUp takes the place of a Load for a piece that stays unreadable, or that the disk itself has wrong. Of a pack, the files that are sound are spared.
func (d *Depot) GiveUp(piece int) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.spareMembers(piece)
}

// KeptChunks counts those that a Reading of a pack found here, and so did not pay for. It is 0 for any other piece.
func (d *Depot) KeptChunks(r *Reading) (chunks int) {
	if r.unread != nil {
		for e := range d.job.Layout.Extents(r.Piece) {
			if !d.Fills(r, e.File) {
				chunks += e.Chunks
			}
		}
		return chunks
	} else if len(r.extents) < 2 {
		return 0
	}
	return len(r.salvaged)
}

// FindIn lets the depot complete a pack from older copies before it is read. Call it before any read.
func (d *Depot) FindIn(e Earlier) { d.earlier = e }

// findEarlier returns the members of a pack that older copies have, by the seal's word, and a piece's worth of bytes with those in their places.
func (d *Depot) findEarlier(piece int, kept []byte) (found []dataset.Extent, data []byte, err error) {
	if at := d.job.Layout.Piece(piece); at.Pack && d.earlier != nil {
		data = make([]byte, at.Size)
		copy(data, kept) // so that those need not be read again
		found, err = d.earlier.Read(piece, data)
	}
	return found, data, err
}
