package agent

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"time"

	"mete/internal/dataset"
	"mete/internal/depot"
	"mete/internal/disk"
	"mete/internal/job"
	"mete/internal/replica"
	"mete/internal/repo"
	"mete/internal/state"
)

// This file gives versions the names of their releases, for an agent with --release.
//
// Each version holds one release, which its note names. releases/NAME is a link to that version, and Current is a link to releases/NAME.
// releases/NAME.json appears once the version is ready for use.

const releasesDir = "releases"

// A label says which release a version holds.
type label struct {
	Release repo.Release
	Table   dataset.Hash // under which the version is lent; see lend.TableOf
}

var labelNote = state.Gob[label]("note-release")

// labelOf returns the zero label for a version that came from no repository.
func (s *versions) labelOf(v version) label {
	l, _ := labelNote.Read(s.path(v))
	return l
}

// nameOf returns a version's name as operators know it: its release's, or else its folder's.
func (s *versions) nameOf(v version) string { return cmp.Or(s.labelOf(v).Release.Name, v.String()) }

// describe returns a version's name, its time and its digest. Outside a repository the time is when Current came to it.
func (s *versions) describe(v version) (name string, at time.Time, digest string) {
	if r := s.labelOf(v).Release; r.Name != "" {
		return r.Name, r.Time, r.Digest
	}
	u, _ := useNote.Read(s.path(v))
	note, _ := digestNote.Read(s.path(v))
	return v.String(), u.Came, string(note)
}

// folderOf returns the version that releases/NAME leads to, or the zero version.
func (s *versions) folderOf(name string) version {
	target, _ := os.Readlink(filepath.Join(s.dir, releasesDir, name))
	return versionNamed(filepath.Base(target))
}

// publicPath returns the path of a version that is the same on every node, if it has one.
// That is a link to a folder, and ends in a slash, without which find, tar and du would not follow it.
func (s *versions) publicPath(v version) string {
	path := filepath.Join(s.dir, s.publicName(v))
	if info, err := os.Stat(path); err == nil && info.IsDir() && path != s.path(v) {
		return path + "/"
	}
	return path
}

func (s *versions) publicName(v version) string {
	if name := s.labelOf(v).Release.Name; name != "" && s.folderOf(name) == v {
		return filepath.Join(releasesDir, name)
	}
	return filepath.Join(versionsDir, v.String())
}

// keeps reports whether the node has a release, ready for use.
func (s *versions) keeps(r repo.Release) bool {
	v := s.folderOf(r.Name)
	return r.Name != "" && !gone(s.path(v)) && s.prepared(v) && s.labelOf(v).Release.Content == r.Content
}

// checkName refuses a release whose name the node keeps with other content, as after a repository was made anew.
// It also refuses one whose name a file of the user's has.
func (s *versions) checkName(r repo.Release) error {
	v := s.folderOf(r.Name)
	if kept := s.labelOf(v).Release; kept.Name == r.Name && kept.Content != r.Content && !gone(s.path(v)) {
		return fmt.Errorf("this node keeps a release named %s whose content is not that of the repository's %[1]s; publish that under a new name", r.Name)
	}
	return s.checkNameFree(r.Name)
}

// A readyNote is what releases/NAME.json holds.
type readyNote struct {
	Name   string    `json:"name"`
	Time   time.Time `json:"time"`
	Digest string    `json:"digest"`
}

func (n readyNote) text() []byte {
	text, _ := json.Marshal(n)
	return append(text, '\n')
}

// checkNameFree refuses to give a release a name under which somebody else has put a file.
func (s *versions) checkNameFree(name string) error {
	if name == "" || s.folderOf(name) != (version{}) {
		return nil
	}
	path := s.inFolder(filepath.Join(releasesDir, name))
	if gone(path) {
		path += ".json"
		var note readyNote
		if text, _ := disk.ReadFile(disk.OS, path); gone(path) || json.Unmarshal(text, &note) == nil && note.Name == name && slices.Equal(note.text(), text) {
			return nil
		}
	}
	return fmt.Errorf("won't replace %s, because mete did not put it there; move it away and restart the agent, or choose another --out", path)
}

// placeRelease returns the version in which a release's job runs. That is a kept folder of the release if the job can run there as it stands,
// and it is not unfit.
func (s *versions) placeRelease(ctx context.Context, all []version, j *job.Job, p depot.Policy, r repo.Release, unfit func(version) bool) version {
	for _, v := range slices.Concat([]version{s.folderOf(r.Name)}, all) {
		if had := s.labelOf(v).Release; had.Name == r.Name && had.Content == r.Content && s.runsIn(ctx, v, j, p) && !unfit(v) {
			return v
		}
	}
	return versionOf(append(slices.Clip(all), version{})[0].serial+1, j)
}

// runsIn reports whether a job can run in a version without replacing its folder.
func (s *versions) runsIn(ctx context.Context, v version, j *job.Job, p depot.Policy) bool {
	return v == versionOf(v.serial, j) || replica.Serves(ctx, s.path(v), j, p)
}

// setLabel records a version's release.
func (s *versions) setLabel(v version, l label) error {
	if was := s.labelOf(v); was.Table == l.Table && was.Release.Name == l.Release.Name && was.Release.Seal == l.Release.Seal {
		return nil
	} else if err := createState(s.path(v)); err != nil {
		return err
	}
	return labelNote.Write(s.path(v), l)
}

// bind points releases/NAME at a version that has a label. Unless asked to, it does not take the name from another version that is there.
// The caller holds mu.
func (s *versions) bind(v version, takeOver bool) error {
	name := s.labelOf(v).Release.Name
	if was := s.folderOf(name); name == "" || was == v || !takeOver && !gone(s.path(was)) {
		return nil
	} else if err := s.checkNameFree(name); err != nil {
		return err
	}
	if err := disk.MakeFolders(state.Fenced(s.pin.Name), filepath.Dir(s.pin.Name), s.inFolder(releasesDir)); err != nil {
		return disk.Explain(err)
	}
	return s.replaceLink(filepath.Join(releasesDir, name), filepath.Join("..", versionsDir, v.String()))
}

// offer makes a prepared version available by its release's name. The caller holds mu.
func (s *versions) offer(v version, takeOver bool) error {
	s.noteView()
	r := s.labelOf(v).Release
	if err := s.bind(v, takeOver); err != nil || r.Name == "" {
		return err
	}
	text := readyNote{r.Name, r.Time, r.Digest}.text()
	path := s.inFolder(filepath.Join(releasesDir, r.Name+".json"))
	if was, _ := disk.ReadFile(disk.OS, path); slices.Equal(was, text) {
		return nil
	}
	return disk.Explain(disk.Replace(state.Fenced(s.pin.Name), path, s.inFolder(filepath.Join(releasesDir, nextLink)), func(f disk.File) error {
		_, err := f.WriteAt(text, 0)
		return err
	}))
}

// name is bind or offer for a version that Current is not about to lead to. It leaves the name of the version in use
// where it is, even if that version is gone, since to move it is to move Current.
func (s *versions) name(v version) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	if was := s.folderOf(s.labelOf(v).Release.Name); was != v && was != (version{}) && was == s.current() {
		return nil
	} else if s.prepared(v) {
		return s.offer(v, true)
	}
	return s.bind(v, false)
}

// restoreName puts back the names of the release in use, if somebody has removed them. The caller holds mu.
func (s *versions) restoreName(r record) {
	target, _ := os.Readlink(s.link())
	link := filepath.Join(s.dir, releasesDir, filepath.Base(target))
	if filepath.Base(filepath.Dir(target)) != releasesDir || !gone(link) && !gone(link+".json") {
		return
	}
	for _, v := range []version{s.current(), versionNamed(r.Last), r.Chosen.version()} {
		if s.labelOf(v).Release.Name == filepath.Base(target) && !gone(s.path(v)) && s.prepared(v) && s.check() == nil {
			if s.offer(v, false) == nil { // or else the next call tries again
				s.log.Warn("the name of the release in use has been removed, and is put back", "link", link)
			}
			return
		}
	}
}

// unname removes the name of a version that is being pruned.
func (s *versions) unname(v version) error {
	name := s.labelOf(v).Release.Name
	if name == "" || s.folderOf(name) != v {
		return nil
	}
	fenced, link := state.Fenced(s.pin.Name), s.inFolder(filepath.Join(releasesDir, name))
	if err := fenced.Remove(link + ".json"); err != nil && !disk.Missing(err) {
		return err
	}
	return cmp.Or(fenced.Remove(link), fenced.SyncDir(filepath.Dir(link)))
}

// confirm reports whether v is the agent's choice, and may stay so under a move of the pointer. A pin from before that move may not.
func (s *versions) confirm(v version, move int64) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	r, err := s.record()
	if err != nil || r.Chosen.version() != v || r.Chosen.Move != move && !s.leadsTo(v) {
		return false
	} else if r.Chosen.Move != move {
		r.Chosen.Move = move
		s.write(r)
	}
	return true
}
