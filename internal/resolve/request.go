package resolve

import (
	"cmp"
	"strings"

	"mete/internal/source"
)

// request returns a job's Request. The dataset's name stands for the host, in which mirrors differ. A roster's fleet leaves the host out
// altogether: its members wait for each other, so it strands nobody if one stays a while for a follower of other data.
func request(src source.Source, l Listing, t Terms, seats bool) string {
	address := src.Traits().Address
	if address == "" && l.Files.Len() > 0 { // a single file at a path
		address = l.Files.At(0).Object
	}
	if address == "" {
		return ""
	}
	host, path, _ := strings.Cut(address, "/")
	if !seats {
		host = ""
	}
	return cmp.Or(t.Dataset, host) + "/" + path + " " + t.Selection.ID() + t.NamedRelease
}
