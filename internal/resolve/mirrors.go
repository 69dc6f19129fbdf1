package resolve

import "mete/internal/depot"

// stayUnited sets AnyVersion if the last job at an output had it, and was of the same data.
func (l *Listing) stayUnited(out string) {
	if last, err := depot.ReadOutline(out); err == nil && last.AnyVersion {
		past, err := depot.ReadPast(out)
		l.AnyVersion = err == nil && depot.SameData(past.Job.Files, l.Files)
	}
}
