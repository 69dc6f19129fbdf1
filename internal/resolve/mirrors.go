package resolve

import (
	"mete/internal/dataset"
	"mete/internal/depot"
)

// recallMirrors notes what the last job at an output says of jobs with AnyVersion.
func (l *Listing) recallMirrors(out string) {
	last, err := depot.ReadOutline(out)
	if err != nil || !last.Mirrored {
		return
	}
	l.mirrored = !last.Published || last.MayList(func(f dataset.File) bool { return f.Checksum.Trusted() })
}
