package objects

import (
	"fmt"
	"net/url"
	"strings"

	"mete/internal/source/backend"
)

// hasOneState holds for Google's own endpoint, and for the primary one of an account at Azure. A secondary has a hyphen in its name.
func hasOneState(endpoint *url.URL) bool {
	account, atAzure := strings.CutSuffix(endpoint.Host, ".blob.core.windows.net")
	return endpoint.Scheme == "https" && (endpoint.Host == "storage.googleapis.com" || atAzure && !strings.ContainsAny(account, "-."))
}

// sharer returns nil for a History, whose reads go by the commit that the node itself has listed.
func (b *Bucket) sharer() backend.Sharer {
	if _, ok := b.Store.(History); ok {
		return nil
	}
	return b
}

// Scope is backend.Sharer.Scope.
func (b *Bucket) Scope() string {
	return fmt.Sprintf("%q %q %q %q %s", b.Client.Endpoint.Host, b.Client.Endpoint.Path, b.Root, b.Key, b.Options.Scope())
}

// Adopt is backend.Sharer.Adopt.
func (b *Bucket) Adopt(l backend.Listing) bool {
	if !b.archived.Empty() {
		return false
	}
	b.memory.Swap(l.Pages)
	return true
}
