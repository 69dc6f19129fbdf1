package cli

import (
	"crypto/ed25519"
	"os"
	"sync"

	"github.com/spf13/pflag"

	"mete/internal/fleet"
)

// admissionFlags say which fleet a node is in, and what lets it in: a member's key, a secret, or a certificate.
type admissionFlags struct {
	fleet, key, secret, cert string
	members                  int // with no roster

	opening    sync.Mutex // an agent loads its files again and again, from several goroutines
	loadRoster func() (*fleet.Roster, error)
	access     *fleet.Access
}

func (a *admissionFlags) register(f *pflag.FlagSet, fleetUsage, keyUsage string) {
	f.StringVar(&a.fleet, "fleet", "", fleetUsage)
	f.StringVar(&a.key, "key", "", keyUsage)
	f.StringVar(&a.secret, "secret", "", "the `file` from 'mete fleet secret', which admits this node without an entry in a roster")
	f.StringVar(&a.cert, "cert", "", "a PEM certificate `file`, leaf first, which admits this node without an entry in the roster; the certificate and its --key may be renewed in place")
}

// offRoster reports whether the node has no member's key.
func (a *admissionFlags) offRoster() bool { return a.secret != "" || a.cert != "" }

func (a *admissionFlags) checkAdmission() error {
	switch {
	case a.secret != "" && a.key+a.cert != "":
		return usagef("--secret takes the place of --key and --cert; give one or the other")
	case a.cert != "" && a.key == "":
		return usagef("--cert needs its --key")
	}
	return nil
}

// admit reads the roster and, at a member, the key. Until it has succeeded once, it also checks the secret or the certificate, and sets a.access.
func (a *admissionFlags) admit(onlyViews bool) (roster *fleet.Roster, key ed25519.PrivateKey, err error) {
	if err := a.openAccess(onlyViews); err != nil {
		return nil, nil, err
	}
	if roster, err = a.loadRoster(); err == nil && !a.offRoster() {
		key, err = fleet.LoadKey(a.key)
	}
	return roster, key, err
}

func (a *admissionFlags) openAccess(onlyViews bool) error {
	a.opening.Lock()
	defer a.opening.Unlock()
	if a.access != nil {
		return nil
	}
	a.loadRoster = fleet.Loader(a.fleet)
	files := fleet.Files{Roster: a.loadRoster, OnlyViews: onlyViews}
	if a.cert != "" {
		files.Credential = func() (*fleet.Credential, error) { return fleet.LoadCredential(a.cert, a.key) }
	} else if a.secret != "" {
		secret, err := fleet.LoadSecret(a.secret)
		if err != nil {
			return err
		}
		if a.fleet == "" {
			roster := secret.Roster(a.members)
			a.loadRoster = func() (*fleet.Roster, error) { return roster, nil }
			files.Roster = a.loadRoster
		}
		host, _ := os.Hostname() // it is only a label
		files.Credential = sync.OnceValues(func() (*fleet.Credential, error) { return secret.Issue(host) })
	}
	access, err := fleet.NewAccess(files)
	if err == nil {
		a.access = access
	}
	return err
}
