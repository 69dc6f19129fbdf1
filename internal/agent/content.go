package agent

import (
	"cmp"
	"io/fs"

	"github.com/zeebo/xxh3"

	"mete/internal/job"
	"mete/internal/resolve"
)

// A contentID names what a release shows: its bytes, modes, links and folders. The agent records the contentID of its
// choice, so that it can tell other content from that choice even after the version's folder has been deleted.
type contentID struct {
	Digest string
	// The sums cover what the digest does not. Sealed and Listed say where they came from.
	Sealed, Listed bool
	Links, Folders uint64
	Modes          uint64 // of the files; 0 if the source gives none
}

func contentOf(digest string, j *job.Job, l resolve.Listing) contentID {
	c := contentID{Digest: digest, Sealed: len(j.SealPages) > 0, Listed: !l.Manifest}
	for f := range j.Files.Values() {
		switch mode := cmp.Or(f.Mode, l.Modes[f.Name]); {
		case f.Seal, mode == 0:
		case mode.IsDir():
			c.Folders += sumOf(f.Name, mode)
		case mode.IsRegular():
			c.Modes += sumOf(f.Name, mode)
		default:
			c.Links += xxh3.HashStringSeed(f.Link.String(), sumOf(f.Name, 0))
		}
	}
	return c
}

func sumOf(name string, mode fs.FileMode) uint64 { return xxh3.HashStringSeed(name, uint64(mode)) }

// differs reports whether two releases are known to differ. Sums of different origin are not compared,
// because a seal that arrives late tells more about a release and does not make it another.
func (a contentID) differs(b contentID) bool {
	sameOrigin := a.Sealed == b.Sealed && a.Listed == b.Listed && (a.Modes == 0) == (b.Modes == 0)
	return a.Digest != b.Digest ||
		a.Sealed == b.Sealed && a.Modes != 0 && b.Modes != 0 && a.Modes != b.Modes ||
		sameOrigin && (a.Sealed || a.Listed) && a != b
}
