package resolve

import (
	"cmp"
	"strings"

	"mete/internal/source"
)

// request returns a job's Request. The dataset's name stands for the host, in which mirrors differ.
func request(src source.Source, l Listing, t Terms) string {
	address := src.Traits().Address
	if address == "" && len(l.Files) > 0 { // a single file at a path
		address = l.Files[0].Object
	}
	if address == "" {
		return ""
	}
	host, path, _ := strings.Cut(address, "/")
	return cmp.Or(t.Dataset, host) + "/" + path + " " + t.Selection.ID()
}
