package store

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"slices"
	"sync"
	"time"

	"mete/internal/chmodwatch"
	"mete/internal/disk"
	"mete/internal/overrides"
	"mete/internal/sorted"
	"mete/internal/state"
)

// A rulesFile is an overrides file as it was read.
type rulesFile struct {
	*overrides.Rules
	folder   state.Folder
	contents []byte
	// lost means that the file is missing or empty. That must open nothing, so the rules are then worked out again from the copy.
	lost bool
}

var errRulesEdited = errors.New("it was edited while mete was adding to it; run again")

// readRules reads the overrides in a state folder. If there are none, those in the folders to fall back on will do.
func readRules(folder state.Folder, fallBack ...state.Folder) (*rulesFile, error) {
	f := &rulesFile{folder: folder}
	for i, from := range append([]state.Folder{folder}, fallBack...) {
		contents, err := disk.ReadFile(from.FS, from.Path(state.Overrides))
		if disk.Missing(err) {
			contents, err = nil, nil
		}
		if err == nil {
			f.Rules, err = overrides.Parse(contents)
		}
		if err != nil {
			return nil, fmt.Errorf("can't use %s, so no permission is changed and no new copy is put in place until you correct it: %w", from.Path(state.Overrides), err)
		}
		if i == 0 {
			f.contents = contents
		}
		if f.lost = len(contents) == 0; !f.lost {
			break
		}
	}
	return f, nil
}

// saved reports whether the file has the rules.
func (f *rulesFile) saved() bool { return !f.Changed() || bytes.Equal(f.Text(), f.contents) }

// save writes the rules if the file does not have them.
func (f *rulesFile) save() error {
	if !f.Changed() && (f.lost || len(f.contents) > 0) {
		return nil
	}
	path, text := f.folder.Path(state.Overrides), f.Text()
	if bytes.Equal(text, f.contents) {
		return nil
	}
	err := disk.Replace(f.folder.FS, path, path+disk.TempSuffix, func(to disk.File) error {
		if _, err := to.WriteAt(text, 0); err != nil {
			return err
		} else if err := to.Sync(); err != nil { // before the last look, which the rename then follows at once
			return err
		}
		now, err := disk.ReadFile(f.folder.FS, path)
		if err != nil && !disk.Missing(err) {
			return err
		} else if !bytes.Equal(now, f.contents) {
			return errRulesEdited
		}
		return nil
	})
	if err != nil {
		return fmt.Errorf("can't record a change of permissions in %s: %w", path, disk.Explain(err))
	}
	f.contents = text
	return nil
}

// Overrides is one overrides file that holds for several copies, as for an agent's versions.
// The caller keeps other processes away from them all.
type Overrides struct {
	// Out is the output whose state folder has the file.
	Out string
	// Copies lists the copies, newest first, as Locate names them.
	Copies func() []string
	// InUse reports whether a copy is the one in which a chmod speaks for them all.
	InUse func(out string) bool
	// Live has the kernel report changes to that copy until Close; see glimpse.go.
	Live bool

	mu     sync.Mutex // held to read or change the file, or a copy's grants
	seen   sighting   // by the last Watch that looked at everything
	parted disk.Info  // the table of grants of the copy in use, when partOpened last finished, or zero if it has not since Admit

	watches   []*chmodwatch.Watch // the latest comes last
	questions sync.Map            // by path, the *question of each copy whose vault states modes
}

// A sighting sums up what Watch looks at each time. It is a hint of when to look further, and decides nothing.
type sighting struct {
	top   disk.Info
	rules string
}

// rules reads the overrides that hold for the output.
func (h home) rules(fallBack ...state.Folder) (*rulesFile, error) {
	folder := h.folder()
	if o := h.policy.Overrides; o != nil {
		var err error
		if folder, err = state.FolderOf(disk.OS, o.Out); err != nil {
			return nil, err
		}
	}
	return readRules(folder, fallBack...)
}

// lock waits until nothing else in this process works on the overrides. A nil o stands for the file of a single output.
func (o *Overrides) lock() (unlock func()) {
	if o == nil {
		return func() {}
	}
	o.mu.Lock()
	return o.mu.Unlock
}

// open reads the records of a copy. It returns nil if its state folder is not there, or if the copy is not and has left no news.
func (o *Overrides) open(out string, p Policy) (*standing, error) {
	h, err := newHome(disk.OS, out)
	if err != nil {
		return nil, err
	}
	if _, exists, err := disk.Stat(h.fs, h.out); !exists && !o.watchOf(h.out).News().Any || !disk.OwnsFolder(h.dir) {
		return nil, err
	}
	p.Overrides = o
	h.policy = p
	rules, err := h.rules()
	if err != nil {
		return nil, err
	}
	return h.standing(rules)
}

// Notice records what the operator has changed in the copy that is in use, or has been until now. It can leave out the top.
// next is the copy that is about to come into use, if any.
func (o *Overrides) Notice(out string, withTop bool, next string) error {
	defer o.lock()()
	c, err := o.open(out, Policy{})
	if c == nil {
		return err
	}
	how := scrutiny{trusted: true, only: where(func(name string, _ grant) bool { return name != "" })}
	if withTop {
		how.only, how.lazily = o.notSharedWith(next), true
	}
	if err := c.noticeAndSave(how); err != nil {
		return err
	}
	// Admit changes shared files in place, and the other copies' grants are right again only once those are parted. Watch may not have had its turn.
	if o.parted == (disk.Info{}) {
		_ = o.partOpened(c) // a failure opens nothing, and must not hold up a switch
	}
	return nil
}

// notSharedWith chooses the entries of one copy that are not the same file, with the same grant, in another. A switch need not look
// at any other: a chmod of it holds in both, and the next Watch takes that for the operator's wish.
func (o *Overrides) notSharedWith(other string) chooser {
	var grants *sorted.Map[grant]
	if h, err := newHome(disk.OS, other); err == nil && other != "" && disk.OwnsFolder(h.dir) {
		grants, _ = h.readGrants(state.Granted)
	}
	if grants == nil {
		return nil
	}
	return func() func(string, grant) bool {
		find := grants.Finder()
		return func(name string, g grant) bool {
			there, _ := find(name)
			return there != g || g.Folder || g.Unknown || name == ""
		}
	}
}

// NoticeSome records where the operator has closed some names of a copy that an earlier release made.
func (o *Overrides) NoticeSome(out string, which func(name string) bool) error {
	defer o.lock()()
	c, err := o.open(out, Policy{})
	if c == nil {
		return err
	}
	return c.noticeAndSave(scrutiny{only: where(func(name string, g grant) bool { return g.Unknown && which(name) })})
}

// NoticeTop records the access that the top of a copy had, if no rule gives it one. The copy is gone.
func (o *Overrides) NoticeTop(a disk.Access, folder bool) error {
	defer o.lock()()
	h, err := newHome(disk.OS, o.Out)
	if err != nil {
		return err
	}
	rules, err := h.rules()
	if err != nil {
		return err
	}
	plain, err := h.plainAccess()
	if err != nil {
		return err
	}
	g := grant{Folder: folder, Base: plain(folder)}
	a.ACL = disk.BeyondMode(a.ACL)
	stated := overrides.Changes(g.Base, a, folder).Only(func(f overrides.Field) bool { return !rules.Cover("", f) })
	rules.Record(func(yield func(overrides.Observed) bool) {
		yield(overrides.Observed{Entry: g.entry(""), Stated: stated, Fit: g.fit})
	})
	return rules.save()
}

// Admit gives the access that is due to a copy that is about to come into use, in place of another. Whatever the operator has closed there
// stays closed, and is recorded. So is whatever is closed in the other, if that is a foreign folder and no copy of mete's.
func (o *Overrides) Admit(out, other string, foreign bool) error {
	defer o.lock()()
	c, err := o.open(out, Policy{})
	if c == nil {
		return err
	}
	_ = o.cover(c.out, c.grants.All()) // Watch reports that
	o.parted = disk.Info{}
	how := scrutiny{}
	if !foreign {
		how.only, how.lazily = o.notSharedWith(other), true
	}
	if err := c.notice(how); err != nil {
		return err
	}
	if foreign {
		err = c.notice(scrutiny{elsewhere: other})
	} else if other, err = state.Locate(other); err == nil {
		if last, _ := o.open(other, Policy{}); last != nil { // it may be gone
			c.limitAsIn(last, c.rules.Rules)
		}
	}
	if err != nil {
		return err
	} else if err := c.follow(nil); err != nil {
		return err
	}
	return c.closeAdded(other)
}

// Watch records what the operator has changed in the copy that is in use, applies the overrides to it, and closes the other copies
// likewise. Unless it is to be thorough, it does so only if the top or the file has changed, or the kernel has reported a change.
func (o *Overrides) Watch(out string, thorough bool) error {
	if !o.mu.TryLock() { // a copy is being published or admitted, which sees to the same
		return nil
	}
	defer o.mu.Unlock()
	out, err := state.Locate(out)
	if err != nil {
		return err
	}
	text, _ := disk.ReadFile(disk.OS, state.Overrides.In(state.Dir(state.Located(o.Out))))
	top, _ := disk.OS.Stat(out)
	news := o.watchOf(out).News()
	if thorough = thorough || news.Partial || o.seen != (sighting{top, string(text)}); !thorough && !news.Any {
		return nil
	}
	c, err := o.open(out, Policy{})
	if c == nil {
		return err
	}
	how, unwatched := scrutiny{trusted: true}, error(nil)
	if thorough {
		unwatched = o.cover(out, c.grants.All())
	} else {
		how.lazily, how.only = true, where(func(name string, _ grant) bool { return name == "" })
	}
	if err := c.notice(how); err != nil {
		return err
	} else if err := c.follow(nil); err != nil {
		return err
	} else if news.Any && c.rules.saved() {
		o.watchOf(out).Forget(news)
	}
	if err = o.partOpened(c); string(c.rules.contents) != o.seen.rules || !c.rules.saved() { // a closing needs no room on the disk
		for _, other := range c.others() {
			err = errors.Join(err, c.closeLikewise(other))
		}
	}
	o.seen = sighting{top, string(c.rules.contents)}
	return cmp.Or(err, unwatched)
}

// Refit has a copy that no job is working on follow the overrides, and the modes that only the policy has.
func Refit(out string, p Policy) error {
	h, err := newHome(disk.OS, out)
	if h.policy = p; err != nil {
		return err
	}
	return question{home: h, listed: p.sourceMode}.refitTo(h.askLateModes(context.Background()))
}

// AskAgain is Refit for each copy whose question is due, if the vault answers.
func (o *Overrides) AskAgain(ctx context.Context, every time.Duration) (err error) {
	err = o.askAboutPinned()
	for out, value := range o.questions.Range {
		q := *value.(*question)
		inUse := o.InUse(q.out)
		if _, exists, failure := disk.Stat(q.fs, q.out); !exists && failure == nil || o.isSpent(&q) {
			o.questions.CompareAndDelete(out, value) // which frees its list of files
		} else if !q.isDue(inUse, every) {
			continue
		} else if late := q.askLateModes(ctx).butForResized(q.modes); q.since.IsZero() && (late.silent || maps.Equal(late.modes, q.modes)) {
			q.asked, q.took = time.Now(), late.took
			if late.silent { // the time that it took says nothing of the vault's work
				q.took = value.(*question).took
			}
			o.questions.CompareAndSwap(out, value, &q)
		} else if now, _ := o.questions.Load(out); !late.silent && now == value { // or else a job has applied another seal meanwhile
			err = errors.Join(err, q.refitTo(late))
		}
	}
	return err
}

// askAboutPinned makes a question for the copy in use, if that has none and another has, as after a pin to an older version.
// It asks about the files of the latest seal, and narrows the modes that are on record.
func (o *Overrides) askAboutPinned() error {
	var latest *question
	for _, value := range o.questions.Range {
		if q := value.(*question); o.InUse(q.out) {
			return nil
		} else if latest == nil || q.asked.After(latest.asked) {
			latest = q
		}
	}
	if latest == nil {
		return nil
	}
	copies := o.Copies()
	at := slices.IndexFunc(copies, o.InUse)
	if at < 0 {
		return nil
	}
	defer o.lock()()
	c, err := o.open(copies[at], latest.policy)
	if c == nil {
		return err
	}
	recorded := func(name string, _ bool) fs.FileMode { g, _ := c.grants.Get(name); return g.Source }
	o.questions.LoadOrStore(c.out, &question{home: c.home, listed: recorded, modes: map[string]fs.FileMode{}})
	return nil
}

// hasLater reports whether another copy that is not in use has been asked about since. The latest may be waiting for its switch.
func (o *Overrides) hasLater(q *question) bool {
	for _, value := range o.questions.Range {
		if other := value.(*question); other.asked.After(q.asked) && !o.InUse(other.out) {
			return true
		}
	}
	return false
}

func (q question) refitTo(late lateModes) error {
	out, p := q.out, q.policy
	defer p.Overrides.lock()()
	c, err := p.Overrides.open(out, p)
	if c == nil {
		return err
	}
	if err := c.noticeIfInUse(scrutiny{final: true}); err != nil {
		return err
	}
	late.settle(c.grants, true)
	if err := c.follow(late.over(q.listed)); err != nil {
		return err
	}
	late.note(q)
	return nil
}

// FilesFit reports whether the files of a copy agree with the modes that only the policy has.
func FilesFit(out string, p Policy) bool {
	if len(p.Modes) == 0 {
		return true
	}
	defer p.Overrides.lock()()
	c, err := p.Overrides.open(out, p)
	if c == nil || c.notice(scrutiny{trusted: true}) != nil { // nothing is saved
		return c == nil && err == nil
	}
	for name, mode := range p.Modes {
		if g, _ := c.grants.Get(name); mode.IsRegular() && g.ID != 0 && !g.Folder {
			was := g.due(name, c.rules.Rules)
			if g = g.withSource(mode.Perm(), false); g.due(name, c.rules.Rules) != was || !fits(g.Left.Perm, g.source()) {
				return false
			}
		}
	}
	return true
}
