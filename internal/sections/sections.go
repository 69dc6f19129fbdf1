// Package sections keeps the sections of a seal that a node needs before its job begins, and passes them between nodes.
//
// Those are the list of files, the history and, under the direct rule, the table. The trailer, which each node reads from the vault
// for itself, has their hashes. So a section may come from any node, and a liar can delay it but not change it.
//
//	sections.go  the files in which sections are kept
//	body.go      the bytes of one, on the disk or else in memory
//	buy.go       reads one from the vault, so that a later run can resume
//	messages.go  what two nodes say to each other
//	exchange.go  answers other nodes: sends sections, and introduces the nodes that want the same one
//	circles.go   at which nodes they meet
//	search.go    asks other nodes, and buys if that fails
//	round.go     goes from one meeting point to the next, and decides how long to wait at each
//	held.go      keeps in memory a section that the disk has refused
//	receive.go   takes a section from one node after another
package sections

import (
	"encoding/hex"
	"errors"
	"os"

	"mete/internal/dataset"
	"mete/internal/disk"
	"mete/internal/state"
)

// A Section is a range of a seal.
type Section struct {
	// ID is a hash that stands for its content.
	ID           dataset.Hash
	Offset, Size int64
	ChunkSize    int
	// Sound judges bytes by the trailer. They may have another size, since a list of files can be zipped in several ways.
	// If it is nil, the section can only be bought, and is not kept once it is complete.
	Sound func(*Body) bool
}

// Chunks is what the vault bills for the section.
func (s Section) Chunks() int64 {
	chunk := int64(s.ChunkSize)
	return (s.Offset%chunk + s.Size + chunk - 1) / chunk
}

// Prefix begins the name of each file on a Shelf.
const Prefix = "section-"

// Name returns that of the file which keeps a section. The names of its unfinished files begin with it.
func Name(id dataset.Hash) state.Name { return state.Name(Prefix + hex.EncodeToString(id[:16])) }

// ErrDamaged says that the vault serves a section which does not have the trailer's hash.
var ErrDamaged = errors.New("a section of the seal is damaged")

// A Shelf keeps sections in an output's state folder. Whatever it cannot write is held in memory, and must be fetched again by the next run.
type Shelf struct{ folder state.Folder }

// ShelfOf returns the Shelf of an output.
func ShelfOf(out string) Shelf {
	if located, err := state.Locate(out); err == nil { // otherwise no file can be opened there
		out = located
	}
	return Shelf{state.At(disk.OS, out)}
}

// Open returns a section that is kept and sound, or nil.
func (s Shelf) Open(section Section) *Body {
	b := s.Peek(section.ID)
	if b == nil || section.Sound(b) {
		return b
	}
	b.Close()
	_ = s.folder.FS.Remove(s.folder.Path(Name(section.ID))) // or else the sound one replaces it
	return nil
}

// Peek is Open for a caller that judges the bytes itself, or passes them to a node that does.
func (s Shelf) Peek(id dataset.Hash) *Body {
	file, err := s.folder.FS.OpenFile(s.folder.Path(Name(id)), os.O_RDONLY)
	if err != nil {
		return nil
	}
	size, err := file.Size()
	if err != nil {
		file.Close()
		return nil
	}
	return &Body{file: file, size: size}
}

// Put keeps the bytes of a section, which the caller has judged.
func (s Shelf) Put(id dataset.Hash, content []byte) {
	b := s.draft(id)
	defer b.Close()
	b.size = int64(len(content))
	b.write(content, 0)
	s.keep(id, b)
}

// keep gives a complete and sound body the section's name. It becomes durable in the background, since neither this node's job nor the nodes that wait for it need that.
func (s Shelf) keep(id dataset.Hash, b *Body) {
	if !b.onDisk() || b.file.Truncate(b.size) != nil || s.folder.FS.Rename(b.path, s.folder.Path(Name(id))) != nil {
		return
	}
	b.discard = nil
	if kept := s.Peek(id); kept != nil {
		go func() {
			defer kept.Close()
			if kept.file.Sync() == nil {
				_ = s.folder.FS.SyncDir(s.folder.Dir) // a section that is lost is fetched again
			}
		}()
	}
}
