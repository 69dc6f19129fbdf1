package resolve

import (
	"cmp"
	"crypto/sha256"
	"fmt"
	"slices"
	"strings"

	"mete/internal/dataset"
	"mete/internal/disk"
	"mete/internal/seal"
	"mete/internal/sections"
	"mete/internal/state"
)

// This file keeps the parts of seals in the state folder of a Resolved's Home, so that a return to a kept version reads none of them.
//
// A trailer or a marker is kept under the version of the file that it was read from, and the latest also under the part's own name.
// Package sections keeps the other parts under their hashes, which the trailers have. Each finished version notes its trailer's name.

// sealNoteName is in a version's state folder, and has the name of its seal's trailer. It is not synced, since done should not wait for what only saves a later fetch.
const sealNoteName = "trailer-name"

var sealNote = state.Bytes(sealNoteName)

const (
	// versionInfix comes between a part's name and the version of its file.
	versionInfix = "-of-"
	// formerInfix is what releases up to e4c7020e had there.
	formerInfix = "-former"
	// spareSeals is how many seals are kept until the next done, besides those of finished versions. The later ones may be those of wrong commands.
	spareSeals = 8
)

// label goes before the bytes of a trailer or a marker, so that neither another file's bytes nor rotten ones are taken.
func label(f dataset.File, b []byte) []byte {
	if f.Written != 0 {
		f.Version += fmt.Sprint(" written ", f.Written)
	}
	sum := sha256.Sum256(fmt.Appendf(nil, "2 %q %q %d %s", f.Object, f.Version, f.Size, b))
	return sum[:]
}

func versionName(part string, f dataset.File) state.Name {
	return state.Name(fmt.Sprintf("%s%s%.8x", part, versionInfix, label(f, nil)))
}

// keepLast keeps a trailer or a marker, with its label. If that fails, the next run pays again.
func (s sealReader) keepLast(part string, f dataset.File, labelled []byte) {
	if state.Bytes(state.Name(part)).Write(s.out, labelled) != nil {
		return
	}
	_ = state.Bytes(versionName(part, f)).Remove(s.out)
	if s.keepVersion(part, f); part == trailerPart {
		sweepSeals(s.out, s.terms.Outs, spareSeals)
	}
}

// keepVersion gives the latest trailer or marker its version's name too, unless it has that.
func (s sealReader) keepVersion(part string, f dataset.File) {
	if _, err := state.Bytes(versionName(part, f)).Written(s.out); err != nil {
		_ = state.Bytes(state.Name(part)).KeepAs(s.out, versionName(part, f))
	}
}

func (s sealReader) shelf() sections.Shelf { return sections.ShelfOf(s.out) }

// kept returns a section that is kept and sound, or nil.
func (s sealReader) kept(part string, id dataset.Hash, sound func([]byte) bool) (b []byte) {
	if body := s.shelf().Open(sections.Section{ID: id, Sound: func(body *sections.Body) bool { b = body.Bytes(); return sound(b) }}); body != nil {
		body.Close()
		return b
	}
	for _, name := range namesIn(s.out) { // releases up to e4c7020e kept each part as a trailer is kept
		if name == part || strings.HasPrefix(name, part+formerInfix) {
			if b = readLabelled(s.out, name); b != nil && sound(b) {
				s.shelf().Put(id, b)
				return b
			}
		}
	}
	return nil
}

// lastListing returns the listing of the seal that was last used, of those whose listings are kept. It has not been judged.
func (s sealReader) lastListing() []byte {
	for _, name := range keptTrailers(s.out, namesIn(s.out)) {
		if t, err := seal.Parse(readLabelled(s.out, name)); err != nil {
			continue
		} else if body := s.shelf().Peek(t.ListingRange().ID); body != nil {
			defer body.Close()
			return body.Bytes()
		}
	}
	return readLabelled(s.out, listingPart)
}

// namesIn lists a state folder. If it cannot, the parts are paid for again, or removed later.
func namesIn(out string) []string {
	names, _ := disk.OS.ReadDir(state.Dir(state.Located(out)))
	return names
}

// readLabelled returns a kept part without its label, or nil.
func readLabelled(out, name string) []byte {
	if b, _ := state.Bytes(state.Name(name)).Read(out); len(b) > sha256.Size {
		return b[sha256.Size:]
	}
	return nil
}

// keptTrailers picks the names of trailers that are kept under their versions, the last used first.
func keptTrailers(out string, names []string) (trailers []string) {
	used := map[string]int64{}
	for _, name := range names {
		if strings.HasPrefix(name, trailerPart+versionInfix) && !strings.HasSuffix(name, disk.TempSuffix) {
			used[name], _ = state.Bytes(state.Name(name)).Written(out)
			trailers = append(trailers, name)
		}
	}
	slices.SortStableFunc(trailers, func(a, b string) int { return cmp.Compare(used[b], used[a]) })
	return trailers
}

// keepSealWith ties the job's seal to the version that it has finished, and drops the seals that no version has.
func (r Resolved) keepSealWith(out string) {
	name := string(versionName(trailerPart, r.sealFile))
	if !r.sealFile.Seal {
		_ = sealNote.Remove(out)
	} else if noted, _ := sealNote.Read(out); string(noted) != name {
		_ = state.WritePrivate(state.Dir(out), sealNoteName, []byte(name), false) // or else a return to this version fetches the parts again
	}
	sweepSeals(r.Home, r.outs, 0)
}

// sweepSeals removes the parts of all seals but the latest, those of the finished versions at outs, and so many spare ones.
// With none spare, it also removes earlier markers and what earlier releases kept. Whatever it fails to remove goes the next time.
func sweepSeals(home string, outs func() []string, spare int) {
	names := namesIn(home)
	trailers := keptTrailers(home, names)
	if spare > 0 && len(trailers) <= spare {
		return
	}
	wanted := slices.Clone(trailers[:spare])
	versions := []string{home}
	if outs != nil {
		versions = outs()
	}
	for _, out := range versions {
		if name, err := sealNote.Read(out); err == nil {
			wanted = append(wanted, string(name))
		} else if !disk.Missing(err) {
			return
		}
	}
	last := readLabelled(home, trailerPart)
	if n := slices.IndexFunc(trailers, func(name string) bool { return slices.Equal(last, readLabelled(home, name)) }); n >= 0 { // a look may have found it since the job began
		wanted = append(wanted, trailers[n])
	}
	for _, name := range append(slices.Clone(wanted), trailerPart) {
		if t, err := seal.Parse(readLabelled(home, name)); err == nil {
			wanted = append(wanted, string(sections.Name(t.ListingRange().ID)), string(sections.Name(t.TableID())))
			for n := range t.History().Changes {
				wanted = append(wanted, string(sections.Name(t.History().Range(n+1).ID)))
			}
		}
	}
	slices.Sort(wanted)
	for _, name := range names {
		whole := name
		if size := len(sections.Name(dataset.Hash{})); strings.HasPrefix(name, sections.Prefix) && len(name) > size {
			if _, complete := slices.BinarySearch(names, name[:size]); !complete { // an unfinished file is wanted until its section is complete
				whole = name[:size]
			}
		}
		ofSeal := strings.HasPrefix(name, sections.Prefix) || slices.Contains(trailers, name)
		spent := spare == 0 && (strings.HasPrefix(name, markerPart) && strings.Contains(name, versionInfix) ||
			strings.Contains(name, formerInfix) || name == listingPart || name == historyPart || name == tablePart)
		if _, stays := slices.BinarySearch(wanted, whole); ofSeal && !stays || spent {
			_ = state.Bytes(state.Name(name)).Remove(home)
		}
	}
}
