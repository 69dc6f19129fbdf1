// Package selection chooses part of a tree, by globs in rclone's syntax and by a list of names.
package selection

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"path"
	"slices"
	"strings"

	"mete/internal/bitset"
	"mete/internal/dataset"
)

// A Selection has what any include glob matches or the list names, less what any exclude glob matches.
// With neither includes nor a list, it starts from everything. A nil Selection has everything. It never changes.
type Selection struct {
	include, exclude []pattern
	names            []string // sorted
}

// New returns the selection of these globs and names, or nil if there are none.
func New(include, exclude, names []string) (s *Selection, err error) {
	if len(include)+len(exclude)+len(names) == 0 {
		return nil, nil
	}
	s = &Selection{names: slices.Compact(slices.Sorted(slices.Values(names)))}
	if s.include, err = compileAll("--include", include); err != nil {
		return nil, err
	}
	if s.exclude, err = compileAll("--exclude", exclude); err != nil {
		return nil, err
	}
	return s, nil
}

func compileAll(flag string, globs []string) (patterns []pattern, err error) {
	for _, glob := range globs {
		expr, err := compile(glob)
		if err != nil {
			return nil, fmt.Errorf("%s %q is no glob: %w", flag, glob, err)
		}
		patterns = append(patterns, pattern{glob, expr})
	}
	return patterns, nil
}

// ParseNames reads a list with one path on each line. As in rclone, spaces around a path, empty lines and
// lines that start with # or ; are ignored. A leading / or ./ stands for the top of the tree.
func ParseNames(text string) (names []string, err error) {
	for n, line := range strings.Split(strings.NewReplacer("\r\n", "\n", "\r", "\n").Replace(text), "\n") {
		if line = strings.TrimSpace(line); line == "" || line[0] == '#' || line[0] == ';' {
			continue
		}
		name := path.Clean(strings.TrimLeft(line, "/"))
		if !dataset.ValidName(name) {
			return nil, fmt.Errorf("line %d: %.300q is not the path of a file inside the tree, in UTF-8", n+1, line)
		}
		names = append(names, name)
	}
	if len(names) == 0 {
		return nil, errors.New("it names no file")
	}
	return names, nil
}

func matchesAny(patterns []pattern, name string) bool {
	return slices.ContainsFunc(patterns, func(p pattern) bool { return p.MatchString(name) })
}

// Included returns the globs that choose what is included. s may be nil.
func (s *Selection) Included() (globs []string) {
	if s != nil {
		for _, p := range s.include {
			globs = append(globs, p.glob)
		}
	}
	return globs
}

func (s *Selection) excludes(name string) bool {
	return slices.ContainsFunc(s.exclude, func(p pattern) bool { return p.excludes(name) })
}

// Has reports whether a file or link of this name is selected. An empty folder's name ends in "/".
func (s *Selection) Has(name string) bool {
	if s == nil {
		return true
	}
	_, named := slices.BinarySearch(s.names, name)
	return (named || len(s.include)+len(s.names) == 0 || matchesAny(s.include, name)) && !s.excludes(name)
}

// Wants is Has for a file. For a folder, whose name ends in "/", it is false only if nothing at or below it can be selected.
func (s *Selection) Wants(name string) bool {
	if s == nil || !strings.HasSuffix(name, "/") {
		return s.Has(name)
	} else if slices.ContainsFunc(s.exclude, func(p pattern) bool { return p.matchesAllBelow(name) || p.excludesFolderOf(name) }) {
		return false
	}
	next, _ := slices.BinarySearch(s.names, name)
	return len(s.include)+len(s.names) == 0 || next < len(s.names) && strings.HasPrefix(s.names[next], name) ||
		slices.ContainsFunc(s.include, func(p pattern) bool { return p.mayMatchBelow(name) })
}

// Named returns the files that the list names and no glob excludes, in order. A tree must have them all.
func (s *Selection) Named() []string {
	if s == nil {
		return nil
	}
	return slices.DeleteFunc(slices.Clone(s.names), s.excludes)
}

// ErrUnmet means that a tree lacks a file that the list names, or has no selected file at all.
var ErrUnmet = errors.New("nothing was synced")

// Apply returns the selected part of a dataset.Tree, with the folders above it, and warnings of what may be mistakes.
func (s *Selection) Apply(tree dataset.List) (part dataset.List, warnings []string, err error) {
	if err := s.checkNamed(tree); err != nil {
		return dataset.List{}, nil, err
	}
	above, chosen := map[string]bool{}, bitset.New(tree.Len())
	for i := tree.Len() - 1; i >= 0; i-- { // so that a folder follows its contents
		f := tree.At(i)
		if f.Mode.IsDir() && !above[f.Name] && (dataset.HasBelow(tree, f.Name) || !s.Has(f.Name+"/")) || !f.Mode.IsDir() && !s.Has(f.Name) {
			continue
		}
		chosen.Add(i)
		for dir := path.Dir(f.Name); dir != "." && !above[dir]; dir = path.Dir(dir) {
			above[dir] = true
		}
	}
	packer := dataset.NewPacker(chosen.Count(0, tree.Len()))
	for i, f := range tree.All() {
		if chosen.Has(i) {
			packer.Add(f)
		}
	}
	part = packer.List()
	if !part.ContainsFunc(func(f dataset.File) bool { return f.Mode.IsRegular() }) {
		return dataset.List{}, nil, fmt.Errorf("--include, --exclude and --files-from select no file, so %w; globs match paths below the URL, and a folder is written 'NAME/**'", ErrUnmet)
	}
	return part, s.warnings(part), nil
}

// holds reports whether a tree has a file, link or folder of this name.
func holds(tree dataset.List, name string) bool {
	_, isEntry := dataset.Find(tree, name)
	return isEntry || name == "." || dataset.HasBelow(tree, name)
}

func (s *Selection) checkNamed(tree dataset.List) error {
	missing := slices.DeleteFunc(s.Named(), func(name string) bool {
		f, ok := dataset.Find(tree, name)
		return ok && !f.Mode.IsDir()
	})
	if len(missing) == 0 {
		return nil
	}
	name, advice := missing[0], "paths are relative to the URL"
	if holds(tree, name) {
		advice = "that is a folder, so name its files, or use --include"
	} else if target := dataset.Follow(tree, name); target != name {
		advice = fmt.Sprintf("that lies behind a link, so name %q", target)
	}
	return fmt.Errorf("the release lacks %d of the files in --files-from, such as %q, so %w; %s", len(missing), name, ErrUnmet, advice)
}

func (s *Selection) warnings(part dataset.List) (warnings []string) {
	for _, p := range s.include {
		if !part.ContainsFunc(func(f dataset.File) bool { return !f.Mode.IsDir() && p.MatchString(f.Name) }) {
			warnings = append(warnings, fmt.Sprintf("--include %q selects no file", p.glob))
		}
	}
	for f := range part.Values() {
		if f.Link.String() != "" && !holds(part, dataset.Follow(part, f.Name)) {
			return append(warnings, fmt.Sprintf("some links, such as %q, lead to nothing that is selected, and so are broken in the copy", f.Name))
		}
	}
	return warnings
}

// ID is the same for two selections that were made of the same globs and names.
func (s *Selection) ID() string {
	if s == nil {
		return ""
	}
	h := sha256.New()
	fmt.Fprintf(h, "%q %q", s.include, s.exclude)
	for _, name := range s.names {
		fmt.Fprintln(h, name)
	}
	return string(h.Sum(nil))
}
