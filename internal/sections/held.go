package sections

import "mete/internal/dataset"

// A heldSection is the last that this process has fetched, if the disk has refused it. It spares each further try the bill, and other nodes too.
type heldSection struct {
	id      dataset.Hash
	content []byte
}

// hold notes a section that has just been fetched. x and b may be nil.
func (x *Exchange) hold(section Section, b *Body) {
	if x == nil || b == nil {
		return
	} else if kept := x.shelf.Peek(section.ID); kept != nil {
		kept.Close()
		x.held.Store(nil)
		x.shelf.dropParts(section.ID)
	} else if content := b.Bytes(); content != nil {
		x.held.Store(&heldSection{section.ID, content})
	}
}

// recall returns a section that is held and sound, or nil. It offers it to the disk again. x may be nil.
func (x *Exchange) recall(section Section) *Body {
	if x == nil || section.Sound == nil {
		return nil
	}
	b := x.held.Load().body(section.ID)
	if b == nil || !section.Sound(b) {
		return nil
	}
	x.shelf.Put(section.ID, b.memory)
	x.hold(section, b)
	return b
}

// peek returns a section for another node, or nil.
func (x *Exchange) peek(id dataset.Hash) *Body {
	if b := x.held.Load().body(id); b != nil {
		return b
	}
	return x.shelf.Peek(id)
}

func (h *heldSection) body(id dataset.Hash) *Body {
	if h == nil || h.id != id {
		return nil
	}
	return &Body{size: int64(len(h.content)), memory: h.content}
}
