package evidence

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"mete/internal/dataset"
	"mete/internal/fleet"
	"mete/internal/job"
	"mete/internal/ledger"
	"mete/internal/merkle"
	"mete/internal/source"
	"mete/internal/wire"
)

var truth = []byte("the vault's forty bytes, in four chunks.")

// vault serves truth as the last of its files.
type vault []dataset.File

func (v vault) List(context.Context) (source.Listing, error) { return source.Listing{Files: v}, nil }
func (v vault) Stat(_ context.Context, name string) (dataset.File, error) {
	if f, ok := dataset.Find([]dataset.File(v), name); ok {
		return f, nil
	}
	return dataset.File{}, source.ErrNotFound
}
func (v vault) With(source.StatOptions) source.Source { return v }
func (v vault) Traits() source.Traits                 { return source.Traits{} }

func (v vault) Ahead() time.Duration { return 0 }

func (v vault) Peek(context.Context, source.Page) (dataset.Hash, error) { return dataset.Hash{}, nil }
func (v vault) Seal(context.Context) (dataset.File, bool, error)        { return dataset.File{}, false, nil }
func (v vault) Open(_ context.Context, _ dataset.File, off, n int64) (*source.Answer, error) {
	return source.Local(io.NopCloser(bytes.NewReader(truth[off : off+n]))), nil
}

type night struct {
	job      *job.Job
	roster   *fleet.Roster
	notaries []*ledger.Notary
}

func newNight(t *testing.T, emptyFiles int, seed string) night {
	n := night{roster: &fleet.Roster{}}
	for i, name := range []string{"ann", "bob", "cy"} {
		key := ed25519.NewKeyFromSeed(bytes.Repeat([]byte{byte(i)}, 32))
		n.roster.Peers = append(n.roster.Peers, fleet.Peer{Name: name, Key: key.Public().(ed25519.PublicKey)})
		n.notaries = append(n.notaries, &ledger.Notary{Self: i, Key: key})
	}
	spec := job.Spec{Roster: n.roster.ID(), Peers: 3, ChunkSize: 10, PieceChunks: 4, Rule: job.Quorum, Seed: seed,
		Declaration: job.Declaration{Byzantine: true, Beta: 0.4, Liars: 0.4, Risk: 1e-9}}
	for i := range emptyFiles {
		spec.Files = dataset.ListOf(append(spec.Files.Slice(), dataset.File{Name: fmt.Sprintf("empty%06d", i), Version: "1"}))
	}
	spec.Files = dataset.ListOf(append(spec.Files.Slice(), dataset.File{Name: "full", Size: int64(len(truth)), Object: "/full", Version: "1"}))
	var err error
	if n.job, err = job.New(spec); err != nil {
		t.Fatal(err)
	}
	for _, notary := range n.notaries {
		notary.Job = n.job
	}
	return n
}

// charge is bob's word that chunk 2 holds other than what ann signed.
func (n night) charge(signed, sworn []byte) *wire.Evidence {
	leaves := merkle.Leaves(0, 10, signed)
	return &wire.Evidence{Offence: wire.Forgery, Claims: []wire.Claims{n.claim(signed)}, Leaf: leaves[2], Proof: merkle.Prove(leaves, 2),
		Truth: n.notaries[1].Testify(2, merkle.Leaf(2, sworn[20:30]))}
}

func (n night) claim(data []byte) wire.Claims {
	return *n.notaries[0].SignClaims(0, []wire.Claim{{Root: n.job.Root(0, data)}})
}

func TestCheck(t *testing.T) {
	n, forged := newNight(t, 1, ""), slices.Clone(truth)
	forged[25]++
	framing, files := n.charge(truth, forged), n.job.Files.Slice()
	for _, c := range []struct {
		name, accused string
		evidence      *wire.Evidence
		vault         vault
		want          string
	}{
		{"forgery", "ann", n.charge(forged, truth), files, "proved: ann signed a forged piece"},
		{"equivocation needs no vault", "ann", &wire.Evidence{Offence: wire.Equivocation, Claims: []wire.Claims{n.claim(truth), n.claim(forged)}}, nil, "proved: ann signed two"},
		{"perjury", "bob", &wire.Evidence{Offence: wire.Perjury, Lie: framing.Truth, Truth: n.notaries[2].Testify(2, framing.Leaf)}, files, "proved: bob made a false"},
		{"framing", "ann", framing, files, "the witness, bob, who lied"},
		{"one claim twice", "ann", &wire.Evidence{Offence: wire.Equivocation, Claims: []wire.Claims{n.claim(truth), n.claim(truth)}}, nil, "two roots"},
		{"another name on it", "cy", n.charge(forged, truth), files, "is about ann"},
		{"another job's signatures", "ann", newNight(t, 1, "yesterday").charge(forged, truth), files, "not signed for this job"},
		{"another object", "ann", n.charge(forged, truth), vault{{Name: "full", Size: 40, Object: "/other", Version: "1"}}, "does not have version"},
		{"another version", "ann", n.charge(forged, truth), vault{{Name: "full", Size: 40, Object: "/full", Version: "2"}}, "does not have version"},
	} {
		t.Run(c.name, func(t *testing.T) {
			path, err := Write(t.TempDir(), n.job, c.accused, c.evidence)
			if err != nil {
				t.Fatal(err)
			}
			court := Court{Roster: n.roster, Vault: c.vault}
			got, err := court.Check(t.Context(), path)
			if got = "proved: " + got; err != nil {
				got = err.Error()
			}
			if !strings.Contains(got, c.want) {
				t.Errorf("got %q, want %q", got, c.want)
			}
		})
	}
}

func TestADossierProvesThoughAPathOrAnETagIsNotUTF8(t *testing.T) {
	for _, words := range [][2]string{{"/caf\xe9/full", "1"}, {"/full", "\xe9"}} {
		n := newNight(t, 1, "")
		n.job.Files.Slice()[1].Object, n.job.Files.Slice()[1].Version = words[0], words[1]
		odd, err := job.New(n.job.Spec)
		if err != nil {
			t.Fatal(err)
		}
		*n.job = *odd
		path, err := Write(t.TempDir(), n.job, "ann", n.charge(bytes.ToUpper(truth), truth))
		if err != nil {
			t.Fatal(err)
		}
		court := Court{Roster: n.roster, Vault: vault(n.job.Files.Slice())}
		if _, err := court.Check(t.Context(), path); err != nil {
			t.Errorf("%q: %v", words, err)
		}
	}
}

func TestAnotherRosterIsRefused(t *testing.T) {
	n := newNight(t, 0, "")
	path, err := Write(t.TempDir(), n.job, "ann", n.charge(bytes.ToUpper(truth), truth))
	if err != nil {
		t.Fatal(err)
	}
	n.roster.Seed = "another"
	court := Court{Roster: n.roster, Vault: vault(n.job.Files.Slice())}
	if _, err := court.Check(t.Context(), path); err == nil || !strings.Contains(err.Error(), "another roster") {
		t.Errorf("with another seed: %v", err)
	}
	// The job's name covers no key, so here it is the signature that fails.
	n.roster.Seed, n.roster.Peers[0].Key = "", n.roster.Peers[2].Key
	if verdict, err := court.Check(t.Context(), path); err == nil {
		t.Errorf("with another key for the accused: %s", verdict)
	}
}

func TestDossierStaysSmallInALargeTree(t *testing.T) {
	n := newNight(t, 20000, "")
	path, err := Write(t.TempDir(), n.job, "ann", n.charge(bytes.ToUpper(truth), truth))
	if err != nil {
		t.Fatal(err)
	}
	if text, _ := os.ReadFile(path); len(text) == 0 || len(text) > 1000 {
		t.Errorf("%s has %d bytes", filepath.Base(path), len(text))
	}
}

// ann signed what the file held then. It has changed since, and kept its ETag.
func TestAChangedFileProvesNoCharge(t *testing.T) {
	then, other := slices.Clone(truth), slices.Clone(truth)
	then[25]++
	other[26]++
	for _, c := range []struct {
		version    string
		sworn      []byte
		trustMtime bool
		want       string
	}{
		{`"5f5e100-28"`, truth, false, "add --trust-mtime"},
		{`"5f5e100-28"`, truth, true, "<nil>"},
		{"1", other, false, "neither as ann said"},
	} {
		n := newNight(t, 0, "")
		n.job.Files.Slice()[0].Version = c.version
		changed, err := job.New(n.job.Spec)
		if err != nil {
			t.Fatal(err)
		}
		*n.job = *changed
		path, err := Write(t.TempDir(), n.job, "ann", n.charge(then, c.sworn))
		if err != nil {
			t.Fatal(err)
		}
		court := Court{Roster: n.roster, Vault: vault(n.job.Files.Slice()), TrustMtime: c.trustMtime}
		if verdict, err := court.Check(t.Context(), path); !strings.Contains(fmt.Sprint(err), c.want) {
			t.Errorf("got %q and %v, want %q", verdict, err, c.want)
		}
	}
}

// A busy vault refuses its first request.
type busy struct {
	vault
	refused bool
}

func (b *busy) Stat(ctx context.Context, name string) (dataset.File, error) {
	if !b.refused {
		b.refused = true
		return dataset.File{}, fmt.Errorf("503 Service Unavailable")
	}
	return b.vault.Stat(ctx, name)
}

func TestABusyVaultAcquitsNobody(t *testing.T) {
	n, forged := newNight(t, 0, ""), slices.Clone(truth)
	forged[25]++
	path, err := Write(t.TempDir(), n.job, "ann", n.charge(forged, truth))
	if err == nil {
		court := Court{Roster: n.roster, Vault: &busy{vault: n.job.Files.Slice()}}
		_, err = court.Check(t.Context(), path)
	}
	if err != nil {
		t.Error(err)
	}
}
