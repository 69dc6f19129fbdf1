// Package doubt names the guards that refuse a source which could give a wrong or incomplete copy.
//
// Each guard has a Kind. Its refusal names that kind, and --allow KIND waives that guard and no other.
// To add a guard, add a constant and a row of kinds below, and a row to the table in docs/sources.md.
package doubt

import (
	"errors"
	"fmt"
	"slices"
	"strings"
)

// A Kind is one guard, spelt as --allow takes it.
type Kind string

// The guards. kinds says what each one protects.
const (
	Deletions    Kind = "deletions"
	Unmounted    Kind = "unmounted"
	WebPage      Kind = "web-page"
	Mirror       Kind = "mirror"
	OutwardLinks Kind = "outward-links"
	HangUp       Kind = "hang-up"
	OldPointer   Kind = "old-pointer"
	Private      Kind = "private"
)

type description struct {
	kind Kind
	when string // the case in which the operator should waive the guard; it ends each refusal
	help string // what mete then does
}

// Every guard is on by default, since a waiver gains no speed and can cost a wrong copy. See journal/typed-doubts.md.
var kinds = []description{
	{Deletions, "to drop such files from the copy all the same", "drop files that the vault still serves, or denies, once they have left its index or --checksums"},
	{Unmounted, "if those files are gone for good", "drop the files of a disk that is no longer mounted, or that a link no longer leads to"},
	{WebPage, "if that is the data", "copy a file that looks like a maintenance page"},
	{Mirror, "if no mirror or cache is ever behind the index", "copy files that have no hash from a mirror that may be behind"},
	{OutwardLinks, "if the seal was made with --copy-unsafe-links", "follow a link out of a path's tree to a file that the manifest names"},
	{HangUp, "if the server is meant to hang up on this name", "count it as a denial when a web server hangs up on a name that starts with a dot"},
	{OldPointer, "if the repository was restored from a backup, or is another repository", "follow, once, a repository's pointer that is older than one which the output has followed"},
	{Private, "if the repository's readers may have all of the data", "publish to a folder that users can read who cannot read all of the data"},
}

// index returns the kind's place in kinds, or -1.
func (k Kind) index() int {
	return slices.IndexFunc(kinds, func(d description) bool { return d.kind == k })
}

// A Refusal is the error of a guard that has not been waived.
type Refusal struct {
	Kind   Kind
	Reason error
}

func (r *Refusal) Error() string {
	return fmt.Sprintf("%v; %s, add --allow %s", r.Reason, kinds[r.Kind.index()].when, r.Kind)
}

func (r *Refusal) Unwrap() error { return r.Reason }

// Refuse returns the guard's error for a reason. Its text ends by saying how to waive the guard.
func (k Kind) Refuse(reason error) error { return &Refusal{k, reason} }

// Refused reports whether an error is a refusal by this guard.
func (k Kind) Refused(err error) bool {
	r, ok := errors.AsType[*Refusal](err)
	return ok && r.Kind == k
}

// A Set holds the guards that the operator has waived. The zero value waives none.
type Set uint32

// Allow returns the set of these kinds.
func Allow(waived ...Kind) (s Set) {
	for _, k := range waived {
		s |= 1 << k.index()
	}
	return s
}

// Has reports whether a guard is waived.
func (s Set) Has(k Kind) bool { return s&Allow(k) != 0 }

// Parse returns the set of the kinds that --allow names.
func Parse(names []string) (s Set, err error) {
	for _, name := range names {
		k := Kind(strings.TrimSpace(name))
		if k.index() < 0 {
			var known []string
			for _, d := range kinds {
				known = append(known, string(d.kind))
			}
			return 0, fmt.Errorf("--allow has %q, but the kinds are %s", name, strings.Join(known, ", "))
		}
		s |= Allow(k)
	}
	return s, nil
}

// Usage returns the help for --allow.
func Usage() string {
	text := "waive the guards of these `kinds`, each of which refuses a source that could give a wrong copy; a refusal names its kind."
	for _, d := range kinds {
		text += fmt.Sprintf(" %s: %s.", d.kind, d.help)
	}
	return strings.TrimSuffix(text, ".")
}
