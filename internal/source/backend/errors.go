package backend

import (
	"errors"
	"fmt"
	"os"
)

// The fatal errors. Any other error may pass, and is worth another attempt.
var (
	ErrChanged     = errors.New("the dataset changed in the vault")
	ErrDenied      = errors.New("the vault denied access")
	ErrUnsupported = errors.New("mete cannot use this source")
	ErrNotFound    = errors.New("not found in the vault")
	// ErrInconsistent is for a tree that stands still, but is not served as it is listed.
	ErrInconsistent = errors.New("the vault contradicts itself")
	// ErrCeiling is for a read that the caller's own limit forbids.
	ErrCeiling = errors.New("raise --max-reads to go on")
	// ErrUncounted is for a read that the caller could not count, and so did not make.
	ErrUncounted = errors.New("a read cannot be counted")
)

// ErrUnsteady is worth another attempt, but each may cost two listings.
var ErrUnsteady = errors.New("the tree changed while it was being listed")

// Fatal reports whether trying again cannot help.
func Fatal(err error) bool {
	return errors.Is(err, ErrChanged) || errors.Is(err, ErrDenied) || errors.Is(err, ErrCeiling) || errors.Is(err, ErrUncounted) ||
		errors.Is(err, ErrUnsupported) || errors.Is(err, ErrNotFound) || errors.Is(err, ErrInconsistent) || errors.Is(err, ErrUnchanged)
}

// ErrFolder is for a folder that was asked for as a file.
var ErrFolder = fmt.Errorf(`%w: this is a folder; end the URL with "/"`, ErrUnsupported)

// Absent reports whether an error shows that the vault has no such file. No other refusal does.
func Absent(err error) bool { return errors.Is(err, ErrNotFound) || errors.Is(err, ErrFolder) }

// Denied reports whether the vault has refused a request for good, by any status but "not found".
func Denied(err error) bool {
	_, refused := errors.AsType[*Refusal](err)
	return refused && Fatal(err) && !Absent(err) && !errors.Is(err, ErrProxyDenied)
}

// ErrNoListing marks List's fatal error if a tree's top folder gives no listing at all. A seal may name its files all the same.
var ErrNoListing = errors.New("the vault gives no listing")

// ErrPartDenied marks List's denial of something in a tree whose top could be listed. So the URL and the credentials
// are right, and an upload may be under way: rsync keeps each new folder closed until it has filled it.
var ErrPartDenied = errors.New("a part of the tree is denied")

// ErrProxyDenied is final. It says nothing about what the vault holds.
var ErrProxyDenied error = proxyDenial{}

type proxyDenial struct{}

func (proxyDenial) Error() string {
	return "the proxy denied access; check its rules, and its address, user and password in HTTPS_PROXY or HTTP_PROXY, or name the vault in NO_PROXY"
}

func (proxyDenial) Unwrap() error { return ErrDenied }

// ErrNotSent marks the error of a read that never reached the vault.
var ErrNotSent = errors.New("the request was not sent")

// Unbilled reports whether a failed read surely cost nothing.
func Unbilled(err error) bool {
	_, refused := errors.AsType[*Refusal](err)
	return refused || errors.Is(err, ErrNotSent) || errors.Is(err, ErrUnchanged)
}

// Mark returns an error with err's words, which also matches mark.
func Mark(err, mark error) error { return marked{err, mark} }

type marked struct {
	error
	mark error
}

func (m marked) Unwrap() []error { return []error{m.error, m.mark} }

// UnreadableCredentials leaves the file's name out, since that may be the secret itself, given by mistake.
func UnreadableCredentials(err error) error {
	if e, ok := errors.AsType[*os.PathError](err); ok {
		err = e.Err
	}
	return fmt.Errorf("reading the vault's credentials: %w; --credentials and $METE_CREDENTIALS name a file, and $%s holds them itself", err, CredentialsEnv)
}
