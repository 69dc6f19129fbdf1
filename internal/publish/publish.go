package publish

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"mete/internal/doubt"
	"mete/internal/repo"
	"mete/internal/repo/storage"
)

// Options say what to publish.
type Options struct {
	Dir, Name string
	// NoSwitch lists the release, and leaves the pointer as it is.
	NoSwitch        bool
	CopyUnsafeLinks bool
	// Rehash trusts no earlier hash. It reads every file, and reads back what the repository has of them, so that any damage is uploaded again.
	Rehash bool
	Allow  doubt.Set
	// Peers and ChunkSize are 0 for those of the last release. PieceSize is 0 for one that suits them.
	Peers, ChunkSize, PieceSize int
	// OwnMemoryLimit says that the nodes have one, so that no release is refused for the memory that they would need.
	OwnMemoryLimit bool
}

// A Result is what a publish did, or would do.
type Result struct {
	Release repo.Release
	// Uploaded counts the bytes of data that the repository lacked, and that the store could not copy from an older object.
	Uploaded int64
	// Current says whether the pointer names the release as the current one.
	Current bool
}

// Publish uploads what the repository lacks of a folder, lists the release, and moves the pointer to it. It makes the repository
// if the store is empty. If it fails or is killed, no listed release is harmed, and another call uses what this one has uploaded.
func (r *Repository) Publish(ctx context.Context, o Options) (Result, error) {
	ctx = r.warning(ctx)
	t, s, err := r.survey(ctx, o)
	if err != nil {
		return Result{}, err
	}
	if err := r.probe(ctx); err != nil {
		return Result{}, err
	} else if err := r.hash(ctx, t, o); err != nil {
		return Result{}, err
	} else if err := r.guardAccess(t, o); err != nil { // again, as the folder may have been made or opened meanwhile
		return Result{}, err
	} else if s.version == "" {
		if err := t.stoodStill(); err != nil {
			return Result{}, err
		} else if err := r.create(ctx, s); err != nil {
			return Result{}, err
		}
	} else if o.Rehash {
		if err := r.shunDamage(ctx, t, s); err != nil {
			return Result{}, err
		}
	}
	var saving sync.WaitGroup
	defer saving.Wait()
	saving.Go(func() {
		if t.stoodStill() == nil {
			t.SaveMemo()
		}
	})
	for losses := 0; ; {
		result, err := r.attempt(ctx, t, o)
		if errors.Is(err, errChangedFile) {
			saving.Wait()
			t.subject.Memo.Discard()
		}
		if errors.Is(err, errNotStored) && losses < fewTries && pause(ctx, tries/2+losses) == nil {
			r.Log.Warn("an upload was lost; trying again", "err", err)
			losses++
		} else if err != errOvertaken && err != errNewEpoch {
			return result, err
		}
	}
}

// survey scans the folder, and makes the checks that need no file to be read. It writes nothing.
func (r *Repository) survey(ctx context.Context, o Options) (*tree, *state, error) {
	if err := repo.CheckName(o.Name); err != nil {
		return nil, nil, err
	}
	s, err := r.loadOrEmpty(ctx)
	if err != nil {
		return nil, nil, err
	} else if s.readOnly != nil {
		return nil, nil, s.readOnly
	}
	var reading sync.WaitGroup
	var e earlier
	var failure error
	reading.Go(func() { s, e, failure = r.readEarlier(ctx, s, o.Name) })
	t, err := r.scan(o)
	if reading.Wait(); err != nil || failure != nil {
		return nil, nil, cmp.Or(err, failure)
	}
	if err = t.follow(e, o); err != nil {
		return nil, nil, err
	} else if err = r.guardAccess(t, o); err != nil {
		return nil, nil, err
	} else if t.cut = t.chooseCut(o, s.list.Cut); !o.OwnMemoryLimit {
		err = checkLimits(t.subject.Listed, t.cut)
	}
	return t, s, err
}

// checkName refuses a release whose name has been given to other content.
func (s *state) checkName(release repo.Release) error {
	had := s.list.Forgotten[release.Name]
	if listed, err := s.list.Find(release.Name); err == nil {
		had = listed.Content
	}
	if cmp.Or(had, release.Content) != release.Content {
		return fmt.Errorf("the name %q has been given to a release with other files, modes or links, and a name is never used again; choose another", release.Name)
	}
	return nil
}

// errNewEpoch means that a forget has come between a plan and its use, and may delete objects that the plan counts on.
var errNewEpoch = errors.New("a release has been forgotten meanwhile")

// A plan is one way to put a tree in the repository. It holds only in the epoch of its state.
type plan struct {
	*state
	layout
	stored  map[string]storage.Object
	catalog []object
	// listed is the release of the same name and content, if there is one. whole says that the store has all its objects.
	listed *repo.Release
	whole  bool
}

// plan with afresh does not count on a listed release of the same name, but gives that a new seal and index.
func (r *Repository) plan(ctx context.Context, t *tree, s *state, afresh bool) (p *plan, err error) {
	if err := s.checkName(t.release); err != nil {
		return nil, err
	}
	p = &plan{state: s}
	if p.stored, err = r.listChecked(ctx, s); err != nil {
		return nil, err
	}
	if listed, err := s.list.Find(t.release.Name); err == nil {
		if p.listed = &listed; !afresh && !t.isCutAnew() {
			if p.whole, err = r.isWhole(ctx, t, p, listed); err != nil || p.whole {
				return p, err
			}
		}
	}
	if p.catalog, err = r.readCatalogs(ctx, s); err != nil {
		return nil, err
	}
	p.layout = t.place(p.catalog, p.stored, s.Epoch)
	return p, nil
}

func (r *Repository) isWhole(ctx context.Context, t *tree, p *plan, release repo.Release) (bool, error) {
	if e := t.earlier; e.damage != nil && e.Seal == release.Seal && has(p.stored, release.Seal) {
		return false, fmt.Errorf("%w; to repair that, add --rehash", e.damage)
	}
	used, err := r.readIndex(ctx, p.state, release)
	if errors.Is(err, repo.ErrDamaged) && has(p.stored, release.Index) { // the repair may need its key
		return false, fmt.Errorf("%w; to repair that, add --rehash", err)
	} else if errors.Is(err, repo.ErrDamaged) {
		return false, nil
	}
	whole := has(p.stored, release.Seal)
	for key := range used {
		whole = whole && has(p.stored, key)
	}
	return whole, err
}

func (r *Repository) readIndex(ctx context.Context, s *state, release repo.Release) (places, error) {
	b, err := r.readMeta(ctx, s, release.Index)
	if err != nil {
		return nil, err
	}
	return parseIndex(release.Index, b)
}

// attempt publishes by one plan.
func (r *Repository) attempt(ctx context.Context, t *tree, o Options) (Result, error) {
	s, err := r.load(ctx)
	if err != nil {
		return Result{}, err
	}
	p, err := r.plan(ctx, t, s, o.Rehash)
	if err != nil {
		return Result{}, err
	}
	var entered *repo.Release
	if t.copied.Store(0); !p.whole {
		entered, err = r.enterAndUpload(ctx, t, p)
	}
	if err = cmp.Or(t.stoodStill(), err); err != nil {
		return Result{}, err
	}
	var lacking error
	if entered != nil {
		if p.stored, err = r.listObjects(ctx); err != nil {
			return Result{}, err
		}
		lacking = p.checkStored(*entered)
	}
	r.Progress.begin("finishing", 0)
	result := Result{Uploaded: p.size() - t.copied.Load()}
	s, err = r.change(ctx, func(s *state) (err error) {
		if lacking != nil && s.guards(entered) {
			return lacking
		}
		result.Release, err = r.finish(s, t, p, entered, o)
		result.Current = s.Current != nil && s.Current.Name == o.Name
		return err
	})
	if err == errSealNotListed || err == nil && s.guards(entered) && !slices.ContainsFunc(s.list.Releases, sameObjects(*entered)) {
		return Result{}, errOvertaken
	} else if err != nil {
		return Result{}, err
	}
	r.deleteLeftovers(ctx, p.stored, func(of repo.Key) bool { return has(p.stored, of) })
	_ = r.deleteAll(ctx, s.spentLists(p.stored, p.number())) // or else a forget does
	r.confirm(ctx, s)
	return result, nil
}

// guards reports whether a state has a release, which may be nil, as unfinished.
func (s *state) guards(entered *repo.Release) bool {
	return entered != nil && slices.ContainsFunc(s.list.Unfinished, sameObjects(*entered))
}

// writes returns the keys of the objects that a plan makes for a release.
func (p *plan) writes(release repo.Release) []repo.Key {
	keys := []repo.Key{release.Seal, release.Index}
	for _, o := range p.fresh {
		keys = append(keys, o.key)
	}
	return keys
}

// checkStored returns errNotStored unless the plan's latest listing has all that it wrote for a release.
func (p *plan) checkStored(release repo.Release) error {
	for _, key := range p.writes(release) {
		if !has(p.stored, key) {
			return fmt.Errorf("%s: %w", key, errNotStored)
		}
	}
	return nil
}

// enterAndUpload enters the release as unfinished, which keeps any forget from its objects, and then uploads those that are new.
func (r *Repository) enterAndUpload(ctx context.Context, t *tree, p *plan) (*repo.Release, error) {
	r.Progress.begin("sealing", 0)
	var sealed bytes.Buffer
	var sealing errgroup.Group
	sealing.Go(func() error { return t.Write(&sealed) })
	index := encodeIndex(t.subject.TopMode, t.Files)
	added, joined := p.fresh, []repo.Key(nil)
	if len(p.list.Catalogs) >= mostCatalogs {
		added, joined = distinct(p.catalog, p.fresh), p.list.Catalogs
	}
	catalog := encodeCatalog(added)
	if err := cmp.Or(sealing.Wait(), t.stoodStill()); err != nil {
		return nil, err
	}
	release, catalogKey := t.release, repo.MetaKey(repo.CatalogKind, p.Epoch, catalog)
	release.Seal, release.Index = repo.MetaKey(repo.SealKind, p.Epoch, sealed.Bytes()), repo.MetaKey(repo.IndexKind, p.Epoch, index)
	release.Time = r.Now().UTC().Truncate(time.Second)
	keys, contents := append(p.writes(release), catalogKey), map[string]bool{}
	if err := p.checkKeysAreFree(keys); err != nil {
		return nil, err
	}
	for _, key := range keys {
		contents[key.Hash()] = true
	}
	// What a killed command has half written may take the room that is needed now. Another that is still writing it only starts again.
	r.deleteLeftovers(ctx, p.stored, func(of repo.Key) bool { return contents[of.Hash()] || has(p.stored, of) })
	if err := r.keepReserve(ctx, p.state, p.stored); err != nil {
		return nil, err
	} else if err := r.writeMeta(ctx, release.Index, index); err != nil {
		return nil, err
	}
	if len(added) > 0 {
		if err := r.writeMeta(ctx, catalogKey, catalog); err != nil {
			return nil, err
		}
	}
	_, err := r.change(ctx, func(s *state) error {
		if s.Epoch != p.Epoch {
			return errNewEpoch
		}
		l := &s.list
		if !slices.ContainsFunc(l.Unfinished, sameObjects(release)) {
			l.Unfinished = append(l.Unfinished, release)
		}
		if len(added) > 0 {
			l.Catalogs = append(slices.DeleteFunc(l.Catalogs, func(key repo.Key) bool { return key == catalogKey || slices.Contains(joined, key) }), catalogKey)
		}
		return s.checkName(release)
	})
	if err != nil {
		return nil, err
	}
	uploads, ctx := errgroup.WithContext(ctx)
	uploads.Go(func() error { return r.writeMeta(ctx, release.Seal, sealed.Bytes()) })
	uploads.Go(func() error { return r.upload(ctx, t, p.layout) })
	return &release, uploads.Wait()
}

func sameObjects(a repo.Release) func(repo.Release) bool {
	return func(b repo.Release) bool { return a.Name == b.Name && a.Seal == b.Seal && a.Index == b.Index }
}

func named(name string) func(repo.Release) bool {
	return func(r repo.Release) bool { return r.Name == name }
}

// checkKeysAreFree refuses to count on an object that has the wrong size. It could not be replaced, as no object is ever overwritten.
func (p *plan) checkKeysAreFree(keys []repo.Key) error {
	for _, key := range keys {
		if o, listed := p.stored[string(key)]; listed && !has(p.stored, key) {
			return fmt.Errorf("%w: %s has %d bytes, and not the %d in its name; to repair that, add --rehash", repo.ErrDamaged, key, o.Size, key.Size())
		}
	}
	return nil
}

// errSealNotListed means that another command has ended this one's repair of a release, and may have repaired less.
var errSealNotListed = errors.New("another command has repaired the release meanwhile")

// finish lists the release that was entered and uploaded, or with none finds the one that was listed, and moves the pointer.
func (r *Repository) finish(s *state, t *tree, p *plan, entered *repo.Release, o Options) (repo.Release, error) {
	l, name := &s.list, t.release.Name
	if err := s.checkName(t.release); err != nil {
		return repo.Release{}, err
	}
	guarded := s.guards(entered)
	at := slices.IndexFunc(l.Releases, named(name))
	switch {
	case at < 0 && entered == nil:
		return repo.Release{}, errNewEpoch
	case at < 0 && !guarded:
		return repo.Release{}, fmt.Errorf("%q was forgotten while it was being published; run this again to publish it", name)
	case at < 0:
		at, l.Releases = len(l.Releases), append(l.Releases, *entered)
		l.Cut, l.Mounts = t.cut, t.subject.Mounts
		delete(l.Forgotten, name)
	case !guarded && entered != nil && p.listed != nil && !sameObjects(*entered)(l.Releases[at]):
		return repo.Release{}, errSealNotListed
	case guarded && p.listed != nil: // the listed release may have lost some objects
		l.Releases[at].Seal, l.Releases[at].Index = entered.Seal, entered.Index
		for _, pointed := range s.Named() {
			if pointed.Name == name {
				*pointed = l.Releases[at]
				s.Ordered = s.LastOrder()
				r.raiseSerial(s) // so that no cache can bring the old seal back
			}
		}
	}
	if at == len(l.Releases)-1 && o.givesCut() {
		l.Cut = t.cut
	}
	if guarded { // so the name is settled, and other uploads of it are of no use
		l.Unfinished = slices.DeleteFunc(l.Unfinished, named(name))
	}
	if !o.NoSwitch {
		r.move(s, &l.Releases[at], nil)
	}
	return l.Releases[at], nil
}
