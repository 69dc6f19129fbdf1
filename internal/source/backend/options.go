package backend

import (
	"context"
	"net"
	"net/url"
	"os"
	"strings"
	"syscall"
)

// Options say how to reach a vault.
type Options struct {
	// CredentialsFile holds "user:password" or "Bearer TOKEN" for an HTTP
	// vault. For a store it is an AWS shared credentials file, Google's JSON, an Azure connection string or a Hugging Face token.
	CredentialsFile string
	// User stands in for the user and password of an HTTP URL that has none.
	User *url.Userinfo
	// NoCredentialsEnv ignores CredentialsEnv, which is meant for another server.
	NoCredentialsEnv bool
	// Canonical, if not empty, is the operator's word for which object is meant.
	// It stands in for the URL's path and query, and for wherever they redirect.
	Canonical string
	// TrustCache is the operator's word that no cache keeps a tree's listings or its marker, so they are asked for by their plain names.
	TrustCache bool
	// IgnoreETags gives every file on a web server the same version, and reads it only if a hash or a seal will judge the bytes.
	IgnoreETags bool
	// HangUpsDeny lets a web server deny a name with a dot by hanging up. It is for an operator who would go on without what is denied.
	HangUpsDeny bool
	// OutwardLinks lets a path follow a link out of its tree, for a file that a manifest names.
	OutwardLinks bool
	// NoLiars says that no hash is needed against forgery, so none is worth a request for each small file.
	NoLiars bool
	// SumsWaived says that no bytes will be checked against an MD5 in an ETag.
	SumsWaived bool
	// Endpoint, if not empty, is an object store's URL, instead of the one that the environment names.
	Endpoint string
	// RequesterPays accepts the bill for requests to a bucket that charges its readers.
	RequesterPays bool
	// BucketInHost asks a store other than AWS for BUCKET.ENDPOINT/KEY, and not for ENDPOINT/BUCKET/KEY.
	BucketInHost bool
	// SkipUnusableKeys leaves out the keys that no file can be named after, such as "a//b", and reports them in Listing.Gaps.
	SkipUnusableKeys bool
	// AllowEmpty takes a store's prefix that has no keys for an empty tree. Otherwise it is taken for a mistake in the URL.
	AllowEmpty bool
	// Traffic, if not nil, counts what is asked of the vault.
	Traffic *Traffic
	// Dial, if not nil, makes every connection to the vault, and no proxy is used.
	Dial func(ctx context.Context, network, address string) (net.Conn, error)
	// Proxy, if not nil, is used instead of the proxies that the environment names.
	Proxy *url.URL
}

// For returns the options with which to reach another URL, given that o are those of the vault at vaultURL.
// The vault's credentials are kept only for its own origin, or from one bucket for another in the same store.
func (o Options) For(vaultURL, otherURL string) Options {
	o.Canonical = ""
	if scheme, _ := InStore(vaultURL); scheme != "" && strings.HasPrefix(otherURL, scheme+"://") {
		return o
	}
	vault, errVault := url.Parse(vaultURL)
	other, errOther := url.Parse(otherURL)
	if errVault == nil && errOther == nil && Origin(vault) == Origin(other) {
		o.User = vault.User
	} else {
		o.CredentialsFile, o.User, o.NoCredentialsEnv = "", nil, true
		o.Traffic = nil // another server is not on the vault's bill
	}
	return o
}

// Replaceable reports whether a later read of a file of credentials may find other ones. It may if the file has yet to be made.
// It cannot if the file is a pipe, which can be read only once, or has no name by which to replace it, like those that 'mete stage' sends.
func Replaceable(file string) bool {
	info, err := os.Stat(file)
	if err != nil {
		return file != ""
	}
	return info.Mode().IsRegular() && info.Sys().(*syscall.Stat_t).Nlink > 0
}

// CredentialsEnv names the variable that holds an HTTP vault's credentials,
// in the same form as Options.CredentialsFile.
const CredentialsEnv = "METE_VAULT_CREDENTIALS"
