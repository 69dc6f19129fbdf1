// Package repo defines a repository of releases, and reads one as a node does. Package publish writes one.
// docs/design/sources.md has the format, which is stored data: every later mete must read it.
//
// A repository has one file that is ever rewritten, the pointer. Every other object is written once, under a Key that names its
// content, so a reader sees one whole release whatever a cache has kept.
//
//	repo.go    the pointer, and the list of releases that it leads to
//	key.go     the names of objects, and where a file lies in one
//	reader.go  reads the pointer and the list, and serves a release as a sealed source
package repo

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"time"

	"mete/internal/selection"
	"mete/internal/source"
	"mete/internal/source/backend"
)

const (
	// PointerName is the pointer's name at the top of a repository.
	PointerName = "mete-repository.json"
	// Format is the version of the layout. It rises only for a change that an older reader would misread.
	Format = 1
	// Current stands for whichever release the pointer names.
	Current = "current"

	maxNameBytes = 200
	maxGlobBytes = 4096
)

// A Release is one published version of the data.
type Release struct {
	Name string `json:"name"`
	// Time is when it was first published.
	Time time.Time `json:"time"`
	// Files and Bytes count its plain files.
	Files int   `json:"files"`
	Bytes int64 `json:"bytes"`
	// Digest is what 'mete verify' prints for a copy.
	Digest string `json:"digest"`
	// Content covers what Digest does, and modes, links and folders too. A name is never given to two of these.
	Content string `json:"content"`
	Seal    Key    `json:"seal"`
	// Index lists the files as text, with the place of each.
	Index Key `json:"index"`
}

// A Rollout is a release that every node fetches, and that only some nodes switch to.
type Rollout struct {
	Release Release `json:"release"`
	// To is a glob for the names of those nodes.
	To string `json:"to"`
}

// A Pointer is the state of a repository. Its bytes also change when no node has anything to do, as when a release is forgotten.
type Pointer struct {
	Format int `json:"format"`
	// Serial rises each time that Current or Rollout is set, even by a rollback. It is 0 until then.
	Serial int64 `json:"serial"`
	// Ordered is the Serial of the last move, if Serial has since risen only for the repair of a release that the pointer names. Otherwise it is 0.
	Ordered int64 `json:"ordered,omitempty"`
	// Current is nil until a release has been switched to.
	Current *Release `json:"current,omitempty"`
	Rollout *Rollout `json:"rollout,omitempty"`
	// List is empty in a repository that has only just been made.
	List Key `json:"list,omitempty"`
	// Epoch is a part of the key of every new object. A new one is drawn before any object is deleted, so no key is used twice.
	Epoch string `json:"epoch"`
	// Write is drawn anew for each write, so that the same bytes never come back. See DrawWrite.
	Write string `json:"write"`
}

// A List is the part of a repository's state that grows with its history.
type List struct {
	// Number is one more than that of the list from which this was made. It is 0 in a list from before lists were numbered.
	Number int64 `json:"number,omitempty"`
	// Releases are in the order of their publication. Every object of theirs is in the repository.
	Releases []Release `json:"releases"`
	// Unfinished releases are being uploaded, or their publisher was stopped. Nobody reads one, and nobody deletes its objects.
	Unfinished []Release `json:"unfinished,omitempty"`
	// Forgotten has the Content that each forgotten name had. That is empty for a name that was never finished, and so is free.
	Forgotten map[string]string `json:"forgotten,omitempty"`
	// Catalogs say which bytes the repository has, and where. Only a publisher reads them.
	Catalogs []Key `json:"catalogs,omitempty"`
	// Cut is how the last release was cut up.
	Cut Cut `json:"cut,omitzero"`
	// Mounts are the folders of the last release that were mount points on its publisher's machine. Each ends in "/".
	// They count only if that release's seal, which has them too, cannot be read.
	Mounts []string `json:"mounts,omitempty"`
	// Write is drawn anew for each list, so that no two have one key.
	Write string `json:"write"`
}

// A Cut says how a release is divided into chunks and pieces.
type Cut struct {
	Peers     int `json:"peers"`
	ChunkSize int `json:"chunkSize"`
	PieceSize int `json:"pieceSize"`
}

// Errors that waiting for the vault will not cure. source.Fatal is true of each, and source.Absent of the first two.
var (
	ErrNoRepository = backend.Mark(errors.New("there is no repository at this URL"), source.ErrNotFound)
	ErrNoRelease    = backend.Mark(errors.New("the repository has no such release"), source.ErrNotFound)
	ErrDamaged      = backend.Mark(errors.New("the repository is damaged"), source.ErrInconsistent)
)

// RestoreAdvice is the way on from a pointer that is lost, or is older than the rest of the repository.
const RestoreAdvice = `if the pointer was lost or put back from a copy, see "Restore the pointer" in docs/releases.md`

var validName = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9._-]*$`)

// CheckName says why a release cannot have this name. A name that passes is safe as a file's.
func CheckName(name string) error {
	switch {
	case !validName.MatchString(name) || len(name) > maxNameBytes:
		return fmt.Errorf("%.300q cannot name a release; use up to %d letters, digits, '.', '_' and '-', and start with a letter or a digit", name, maxNameBytes)
	case name == Current:
		return fmt.Errorf("%q cannot name a release, because it stands for whichever release the fleet is on", name)
	case strings.HasSuffix(name, ".json"):
		return fmt.Errorf("%q cannot name a release, because nodes keep their record of a release in NAME.json", name)
	}
	return nil
}

// CheckGlob says why a roll-out cannot have this glob.
func CheckGlob(glob string) error {
	if len(glob) > maxGlobBytes {
		return fmt.Errorf("the glob has over %d bytes", maxGlobBytes)
	}
	_, err := selection.New([]string{glob}, nil, nil)
	return err
}

// LastOrder returns the serial of the last command that pointed the fleet at a release. A repair is no such command.
func (p *Pointer) LastOrder() int64 { return cmp.Or(p.Ordered, p.Serial) }

// For returns the release that the pointer gives the node with this name, or nil if it names none.
func (p *Pointer) For(node string) *Release {
	if r := p.Rollout; r != nil {
		if chosen, err := selection.New([]string{r.To}, nil, nil); err == nil && chosen.Has(node) {
			return &r.Release
		}
	}
	return p.Current
}

// Named returns the current release and then that of the roll-out, if the pointer has them.
func (p *Pointer) Named() (named []*Release) {
	if p.Current != nil {
		named = append(named, p.Current)
	}
	if p.Rollout != nil {
		named = append(named, &p.Rollout.Release)
	}
	return named
}

// Find returns the listed release with this name. Its error is ErrNoRelease.
func (l *List) Find(name string) (Release, error) {
	if i := slices.IndexFunc(l.Releases, func(r Release) bool { return r.Name == name }); i >= 0 {
		return l.Releases[i], nil
	} else if l.Forgotten[name] != "" {
		return Release{}, fmt.Errorf("%w: %q has been forgotten", ErrNoRelease, name)
	} else if slices.ContainsFunc(l.Unfinished, func(r Release) bool { return r.Name == name }) {
		return Release{}, fmt.Errorf("%w: the upload of %q has not finished", ErrNoRelease, name)
	}
	return Release{}, fmt.Errorf("%w as %q; 'mete release URL' lists those that it has", ErrNoRelease, name)
}

func (r *Release) check() error { return cmp.Or(CheckName(r.Name), r.Seal.check(), r.Index.check()) }

// ParsePointer checks and decodes a pointer. It passes over fields that it does not know.
func ParsePointer(b []byte) (*Pointer, error) {
	var version struct{ Format int }
	if json.Unmarshal(b, &version); version.Format > Format { // any error comes again below
		return nil, backend.Mark(fmt.Errorf("the repository has format %d, and this mete reads format %d; upgrade mete", version.Format, Format), source.ErrUnsupported)
	}
	p := new(Pointer)
	err := json.Unmarshal(b, p)
	if err == nil && (p.Format < 1 || p.Serial < 0 || !validEpoch.MatchString(p.Epoch)) {
		err = errors.New("it lacks a valid format, serial or epoch")
	}
	if p.List != "" {
		err = cmp.Or(err, p.List.check())
	}
	for _, r := range p.Named() {
		err = cmp.Or(err, r.check())
	}
	if err != nil {
		return nil, fmt.Errorf("%w: %s cannot be read: %v", ErrDamaged, PointerName, err)
	}
	return p, nil
}

// ParseList checks and decodes the list that has this key. It passes over fields that it does not know.
func ParseList(key Key, b []byte) (*List, error) {
	if err := key.Verify(b); err != nil {
		return nil, err
	}
	l := new(List)
	err := json.Unmarshal(b, l)
	for _, r := range slices.Concat(l.Releases, l.Unfinished) {
		err = cmp.Or(err, r.check())
	}
	for _, catalog := range l.Catalogs {
		err = cmp.Or(err, catalog.check())
	}
	if err != nil {
		return nil, fmt.Errorf("%w: %s cannot be read: %v", ErrDamaged, key, err)
	}
	return l, nil
}

// CheckWritable refuses the bytes of a Pointer or a List that has fields which this mete does not know.
// A writer would drop those fields, and might delete objects that only they name.
func CheckWritable[T Pointer | List](b []byte) error {
	d := json.NewDecoder(bytes.NewReader(b))
	d.DisallowUnknownFields()
	if err := d.Decode(new(T)); err != nil {
		return fmt.Errorf("a newer mete has written to this repository (%v); upgrade mete before you change it", err)
	}
	return nil
}
