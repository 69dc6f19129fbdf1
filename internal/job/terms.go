package job

// A peer's greeting lists the terms of its job, so that a peer with another job can tell its operator which flag or
// which part of the data differs. To add a term, add a row to the table below. Whatever changes the job's ID should have one.

import (
	"cmp"
	"crypto/sha256"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"mete/internal/dataset"
	"mete/internal/wire"
)

// Version names the protocol. It is part of every job's ID, so nothing of a job passes between two protocols.
const Version = wire.Protocol

// The terms that are named outside their own row.
const (
	termRoster   wire.Term = "roster"
	termMembers  wire.Term = "members"
	termFaults   wire.Term = "faults"
	termFaulty   wire.Term = "faulty"
	termSeed     wire.Term = "seed"
	termSeal     wire.Term = "seal"
	termFiles    wire.Term = "files"
	termPaths    wire.Term = "paths"
	termVersions wire.Term = "versions"
	termRule     wire.Term = "rule"
	// termRequest stands for what the peer asked the vault for. Peers need not agree on it, so it has no row.
	termRequest wire.Term = "request"
	// termUnited is the value that termVersions has in the united job; see mirrors.go. It has no row either.
	termUnited wire.Term = "united"
)

// A term is one thing on which the peers of a job agree.
type term struct {
	name  wire.Term
	value func(*Job) string // empty where it does not apply
	// differs is a sentence in which THEY and WE stand for two peers, and THEIRS and OURS for their values.
	differs string
	// follows lists the terms from which this one is worked out. If one of those differs, this one is not mentioned.
	// A term that is derived follows from all the terms above it.
	follows []wire.Term
	derived bool
}

var terms = []term{
	{name: termMembers, value: func(j *Job) string { return valueIf(j.Seats, j.Peers) },
		differs: "THEY was given --members THEIRS and WE --members OURS"},
	{name: termRoster, value: func(j *Job) string { return fmt.Sprintf("%.4x", j.Roster[:]) }, follows: []wire.Term{termMembers},
		differs: "THEY has another roster (--fleet) than WE"},
	{name: termFaults, value: func(j *Job) string { return cmp.Or(valueIf(j.Declaration.Byzantine, "byzantine"), "crash") },
		differs: "THEY was given --faults THEIRS and WE --faults OURS"},
	{name: termFaulty, value: func(j *Job) string { return strconv.Itoa(j.Faulty) }, follows: []wire.Term{termMembers, termRoster, termFaults},
		differs: "THEY has a --beta that lets THEIRS of the members fail, and WE one that lets OURS fail"},
	{name: "liars", value: func(j *Job) string { return strconv.Itoa(j.Liars) }, follows: []wire.Term{termMembers, termRoster, termFaults, termFaulty},
		differs: "THEY has a --liars that lets THEIRS of the members lie, and WE one that lets OURS lie"},
	{name: "risk", value: func(j *Job) string { return fmt.Sprint(j.Declaration.Risk) },
		differs: "THEY was given --risk THEIRS and WE --risk OURS"},
	{name: "exact-reads", value: func(j *Job) string { return valueIf(j.Declaration.ExactReads, "yes") }, follows: []wire.Term{termFaults},
		differs: "only one of THEY and WE was given --exact-reads (THEIRS against OURS)"},
	{name: termSeed, value: func(j *Job) string { return j.Seed },
		differs: "THEY has the seed THEIRS (--seed or --seed-file) and WE has OURS"},
	{name: "chunk-size", value: func(j *Job) string { return strconv.Itoa(j.ChunkSize) },
		differs: "THEY has a --chunk-size of THEIRS bytes and WE one of OURS"},
	{name: termSeal, value: func(j *Job) string { return valueIf(len(j.SealPages) > 0, fingerprint(j.SealPages)) },
		differs: "THEY has the seal THEIRS and WE has OURS (--release, --seal, or the seal in the vault)"},
	{name: "hashes", value: func(j *Job) string { return valueIf(j.Files.ContainsFunc(isHashed), "some") }, follows: []wire.Term{termSeal},
		differs: "THEY has hashes for THEIRS of the files and WE for OURS (--checksums, --sha256, or the vault's own)"},
	{name: termFiles, value: func(j *Job) string { return fmt.Sprintf("%d/%dB", j.plainFiles(), j.Layout.Bytes()) }, follows: []wire.Term{termSeal},
		differs: "THEY lists other files than WE (THEIRS against OURS), so the data has changed, or the URL, --include, --exclude or --files-from differs"},
	{name: termPaths, value: (*Job).pathsTag, follows: []wire.Term{termSeal, termFiles},
		differs: "THEY reads the files from other paths than WE, so the URL or --canonical differs, or a file has been renamed"},
	{name: termVersions, value: (*Job).versionsTag, follows: []wire.Term{termSeal, termFiles, termPaths},
		differs: "THEY sees other versions of the files (ETags or times) than WE, so the data has changed or their mirrors differ"},
	{name: "dataset", value: func(j *Job) string { return j.Dataset }, follows: []wire.Term{termSeal},
		differs: "THEY was given --dataset THEIRS and WE --dataset OURS"},
	{name: "origin", value: func(j *Job) string { return j.Origin }, derived: true,
		differs: "THEY reads from the host THEIRS and WE from OURS, and nothing shows that those serve the same bytes (see --dataset)"},
	{name: "asked", value: func(j *Job) string { return valueIf(j.Asked != "", fingerprint(j.Asked)) }, derived: true,
		differs: "THEY was given a URL with another path or query than WE"},
	{name: termRule, value: func(j *Job) string { return string(j.Rule) }, derived: true,
		differs: "THEY settles pieces by the THEIRS rule and WE by the OURS rule (--rule)"},
	{name: "orders", value: func(j *Job) string { return strings.TrimSpace(j.guard()) }, derived: true,
		differs: "THEY has another --seed-life or --trust-orders than WE (THEIRS against OURS)"},
	{name: "piece-size", value: func(j *Job) string { return strconv.Itoa(j.Layout.PieceSize()) }, derived: true,
		differs: "THEY cuts the data into pieces of THEIRS bytes and WE into pieces of OURS, so the vault has described its uploads differently to them"},
}

// otherHashes is the sentence for two jobs whose terms are all alike.
const otherHashes = "THEY has other hashes for the files than WE (--checksums, --sha256, or the vault's own)"

// longestValue keeps a greeting within its limit, whatever the operator's flags.
const longestValue = 128

func valueIf(applies bool, value any) string {
	if !applies {
		return ""
	}
	return fmt.Sprint(value)
}

func fingerprint(value any) string {
	return fmt.Sprintf("%.4x", sha256.Sum256(fmt.Appendf(nil, "%x", value)))
}

func isHashed(f dataset.File) bool { return f.Checksum.Trusted() }

func (j *Job) pathsTag() string {
	h := dataset.NewLineHash().Files(j.Files, func(h *dataset.LineHash, f *dataset.File) {
		if f.Mode.IsRegular() {
			h.Quoted(j.objectOf(f)).End()
		}
	})
	return fmt.Sprintf("%.4x", h.Sum())
}

func (j *Job) versionsTag() string {
	h := dataset.NewLineHash().Files(j.Files, func(h *dataset.LineHash, f *dataset.File) {
		if f.Mode.IsRegular() {
			h.Quoted(f.Name).Quoted(j.versionOf(f)).End()
			h.Timed(f)
		}
	})
	return fmt.Sprintf("%.4x", h.Sum())
}

// ShapeTag is a short hash of what a copy has besides its bytes: the names, folders, modes and links.
// Whoever calls two peers' copies alike must compare it, as well as their jobs' FleetIDs.
func (j *Job) ShapeTag() string { return fmt.Sprintf("%.8x", j.shape) }

// listTerms goes over every file, so New arranges for it to be called at most once.
func (j *Job) listTerms() wire.Terms {
	listed := wire.Terms{}
	for _, t := range terms {
		if value := t.value(j); len(value) > longestValue {
			listed[t.name] = fingerprint(value)
		} else if value != "" {
			listed[t.name] = value
		}
	}
	return listed
}

// String describes the job for a log.
func (j *Job) String() string {
	text, listed := fmt.Sprintf("%s job=%.4x", Version, j.FleetID()), j.terms()
	for _, t := range terms {
		if value := listed[t.name]; value != "" {
			text += fmt.Sprintf(" %s=%s", t.name, shown(value))
		}
	}
	return text
}

// A Party is a peer whose job is compared with another's.
type Party struct {
	Name  string // as the subject of a sentence
	Terms wire.Terms
}

// Difference says in plain sentences why two peers have different jobs. It names causes, and leaves out what follows from those.
func Difference(they, we Party) string {
	say := func(sentence string, name wire.Term) string {
		return strings.NewReplacer("THEY", they.Name, "WE", we.Name, "THEIRS", shown(they.Terms[name]), "OURS", shown(we.Terms[name])).Replace(sentence)
	}
	differs := func(name wire.Term) bool { return they.Terms[name] != we.Terms[name] }
	var sentences []string
	for _, t := range terms {
		if differs(t.name) && !slices.ContainsFunc(t.follows, differs) && (!t.derived || sentences == nil) {
			sentences = append(sentences, say(t.differs, t.name))
		}
	}
	return cmp.Or(strings.Join(sentences, "; "), say(otherHashes, ""))
}

// shown makes a value, which may be a liar's, fit for a sentence.
func shown(value string) string {
	value = value[:min(len(value), longestValue)]
	if quoted := strconv.Quote(value); len(quoted) > len(value)+2 || strings.Contains(value, " ") {
		return quoted
	}
	return cmp.Or(value, "none")
}
