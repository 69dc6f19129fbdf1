package listshare

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sort"

	"mete/internal/dataset"
	"mete/internal/source"
	"mete/internal/source/backend"
	"mete/internal/state"
)

// One URL may show two nodes different trees, through mirrors or through their credentials. So besides its witness, a node
// samples a listing before it takes that, and never takes one again that the vault has contradicted since.

// A note is what a node remembers of its listings between runs.
type note struct {
	Scope    string       // of the source
	Disowned dataset.Hash // the digest of the last taken listing that the vault has contradicted
	Signs    signs        // as they were seen before the last listing of a large tree
}

var noteFile = state.Gob[note](state.Shared)

// A takenListing is what a node keeps of the listing that it has taken last.
type takenListing struct {
	digest dataset.Hash
	pages  []source.Page
}

var (
	errDisowned   = errors.New("the vault has contradicted the listing that other nodes give")
	errOtherSigns = errors.New("another node's listing is of another marker, seal or server than this node sees")
	errOtherView  = errors.New("this node sees another tree than other nodes list")
)

// take decodes a body, checks it against the vault, and has the source adopt it.
func (s *Source) take(ctx context.Context, b *body, own witness) (l source.Listing, err error) {
	var known note
	if s.changeNote(func(n *note) { known = *n }); b.digest == known.Disowned {
		return l, errDisowned
	}
	var seen signs
	if l, seen, err = decode(b.reader()); err != nil {
		return l, err
	} else if seen != own.signs {
		return l, errOtherSigns
	} else if err := s.spotCheck(ctx, l); err != nil {
		return l, err
	}
	err = s.lister.inTurn(ctx, func() error {
		var adopted bool
		if l, adopted = source.Adopt(ctx, s.Source, l); !adopted {
			return errOtherView
		}
		return nil
	})
	if err == nil {
		taken := &takenListing{b.digest, l.Pages}
		l.Disown, l.NeedsSeal = func() { s.disown(b.digest) }, own.bySeal
		s.mu.Lock()
		defer s.mu.Unlock()
		s.taken = taken
	}
	return l, err
}

// newestOf returns the wanted file that was written last.
func newestOf(ctx context.Context, files []dataset.File) (newest dataset.File) {
	for i := range files {
		if f := &files[i]; f.Mode.IsRegular() && f.ModTime >= newest.ModTime && backend.Wanted(ctx, f.Name) {
			newest = *f
		}
	}
	return newest
}

// spotCheck asks the vault for the top of the tree, for one other page at random, and for the newest file.
func (s *Source) spotCheck(ctx context.Context, l source.Listing) error {
	pages := l.Pages[:1:1]
	if listed := sort.Search(len(l.Pages), func(n int) bool { return l.Pages[n].Kind == source.FilePage }); listed > 1 { // files' pages come last
		pages = append(pages, l.Pages[1+rand.IntN(listed-1)])
	}
	insist := func(ask func() (bool, error)) error {
		if same, err := source.Insist(ctx, ask); err != nil {
			return fmt.Errorf("%w: %v", errOtherView, err)
		} else if !same {
			return errOtherView
		}
		return nil
	}
	for _, p := range pages {
		if p.Kind == source.KeysPage && p.Entries > 2*source.PageKeys { // a store that cannot seek has one page, which is the whole listing
			continue
		} else if err := insist(func() (bool, error) { return source.HasPage(ctx, s.Source, p) }); err != nil {
			return err
		}
	}
	newest := newestOf(ctx, l.Files)
	if newest.Name == "" {
		return errOtherView // so that no node drops all its files on another's word
	}
	return insist(func() (bool, error) {
		served, err := s.Source.Stat(ctx, newest.Name)
		return served.SameByETag(newest), err
	})
}

// noteListing follows each listing. own is nil if the node had no need of a witness.
func (s *Source) noteListing(l source.Listing, own *witness) {
	if l.Disown == nil {
		s.mu.Lock()
		s.taken = nil
		s.mu.Unlock()
	}
	if own != nil && own.signs != (signs{}) {
		s.changeNote(func(n *note) { n.Signs = own.signs })
	}
}

func (s *Source) disown(digest dataset.Hash) { s.changeNote(func(n *note) { n.Disowned = digest }) }

// changeNote shows the note to a function, and saves it if that changes it.
func (s *Source) changeNote(change func(*note)) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.note == nil {
		n, _ := noteFile.Read(s.cfg.Home)
		if scope := s.Source.Traits().Sharer.Scope(); n.Scope != scope {
			n = note{Scope: scope}
		}
		s.note = &n
	}
	was := *s.note
	if change(s.note); *s.note != was {
		_ = noteFile.Write(s.cfg.Home, *s.note) // a full disk must not stop the sync that may make room
	}
}

// contradicted disowns the last listing, if that was taken and concerns says that the contradiction is about it.
func (s *Source) contradicted(concerns func(*takenListing) bool) {
	s.mu.Lock()
	taken := s.taken
	s.mu.Unlock()
	if taken != nil && (concerns == nil || concerns(taken)) {
		s.disown(taken.digest)
	}
}

// Peek is that of the source. It notices a page that differs from the taken listing's.
func (s *Source) Peek(ctx context.Context, p source.Page) (dataset.Hash, error) {
	sum, err := s.Source.Peek(ctx, p)
	if source.Fatal(err) || err == nil && sum != p.Sum {
		s.contradicted(func(t *takenListing) bool { return slices.Contains(t.pages, p) })
	}
	return sum, err
}

// Open is that of the source. It notices a file that is not served as the taken listing has it.
func (s *Source) Open(ctx context.Context, f dataset.File, off, n int64) (*source.Answer, error) {
	a, err := s.Source.Open(ctx, f, off, n)
	if errors.Is(err, source.ErrChanged) && !f.Seal {
		s.contradicted(nil)
	}
	return a, err
}

// Traits are those of the source. If that reconsiders its listing, the next is this node's own.
func (s *Source) Traits() source.Traits {
	traits := s.Source.Traits()
	if reconsider := traits.Reconsider; reconsider != nil {
		traits.Reconsider = func(ctx context.Context, files []dataset.File) bool {
			changed := reconsider(ctx, files)
			if changed {
				s.contradicted(nil)
			}
			return changed
		}
	}
	return traits
}
