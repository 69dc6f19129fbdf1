package sim

import (
	"encoding/json"
	"flag"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
)

var withMutants = flag.Bool("mutants", false, "break the shipped code in each known way, and expect a test to notice")

// A mutant is a bug planted in one file under internal/, and the test that must catch it.
type mutant struct {
	name       string
	file       string
	old, new   string
	test, says string // test is "package.Name"; says is part of its complaint
}

var mutants = []mutant{
	{"the count of reads forgotten", "depot/reading.go", "\td.SetReads(d.reads)\n", "",
		"sim.TestRestartsDoNotPassTheCeiling", ErrSavedLost.Error()},

	{"record before data", "store/sync.go",
		"if err := s.files.sync(s.journal.file); err != nil {\n\t\treturn err\n\t}\n\tif err := s.journal.append(s.encode(&b)); err != nil {",
		"if err := errors.Join(s.journal.append(s.encode(&b)), s.files.sync(s.journal.file)); err != nil {",
		"sim.TestPowerLossAtAnyMoment", ErrSavedLost.Error()},
	{"parts of pieces forgotten", "depot/depot.go", "\td.saveParts()\n", "",
		"sim.TestPowerLossAtAnyMoment", ErrPaidTwice.Error()},

	{"quorum one short", "ledger/settle.go", "least = min(least, need-votes)", "least = min(least, need-1-votes)",
		"sim.TestColludersAheadOfAllHonestReaders", "wrong bytes"},
	{"as many backers as liars", "ledger/settle.go", "l.liarsAtLarge() + 1 - backers", "l.liarsAtLarge() - backers",
		"sim.TestColludersAheadOfAllHonestReaders", "wrong bytes"},
	{"a convicted claimant counted twice in a prefix", "ledger/settle.go", "} else if l.marked[peer] {", "}\nif l.marked[peer] {",
		"ledger.TestLiarsAloneNeverSettle", "settled a root"},
	{"an altered page believed", "ledger/roots.go", "&& merkle.Verify(", "|| false && merkle.Verify(",
		"sim.TestLatecomersOutlastEveryAttackOnEndorsement", "wrong bytes"},
	{"the job left out of a signature", "ledger/notary.go", "\th.Write(n.Job.ID[:])\n", "",
		"ledger.TestSignaturesMeanNothingInAnotherJob", "only there"},

	// These undo a fix, to show that its regression test still bites.
	{"evidence filed all at once", "node/report.go", "\tn.filing.Lock()\n\tdefer n.filing.Unlock()\n", "",
		"node.TestConvictionsDoNotTakeAThreadEach", "more threads"},
	{"a read that is called off keeps nothing", "depot/reading.go", "arrived > 0 {", "false && arrived > 0 {",
		"depot.TestWhatArrivedOfAnAbandonedReadSurvives", "must read from byte 0"},
	{"a request abandoned on its way", "source/reader.go", "err != nil && !d.unanswered.Load()", "err != nil",
		"source.TestAReadThatIsCalledOffEndsWithTheVaultsAnswer", "may be on its way"},
	{"saved ahead of the vault's answer", "node/disk.go", "d.chunkRanges(d.withhold(saved))", "d.chunkRanges(saved)",
		"node.TestAPieceIsNotCalledSavedWhileARequestForItIsOnItsWay", "saved, want"},
	{"a request sent after it was called off", "source/reader.go", " || d.wanted.Err() != nil {", " {",
		"source.TestAReadThatIsCalledOffSendsNothingMore", "the vault got"},
	{"a rotten receipt disowns the output", "store/receipt.go", "return &receipt{lost: true}, err", "return nil, err",
		"store.TestALostReceiptSetsTheCopyAside", "mete did not put"},
}

// TestMutants shows that the checkers bite. It compiles each mutant, so it runs
// only with: go test ./internal/sim -run Mutants -mutants
func TestMutants(t *testing.T) {
	if !*withMutants {
		t.Skip("it takes a minute or two; ask for it with -mutants")
	}
	for _, m := range mutants {
		t.Run(m.name, func(t *testing.T) {
			t.Parallel()
			pkg, test, _ := strings.Cut(m.test, ".")
			cmd := exec.Command("go", "test", "-vet=off", "-run", "^"+test+"$", "../"+pkg)
			cmd.Env = append(os.Environ(), "GOFLAGS=-overlay="+m.overlay(t)) // so that it reaches a program that the test builds
			out, err := cmd.CombinedOutput()
			if err == nil || !strings.Contains(string(out), m.says) {
				t.Errorf("%s should have failed with %q, but gave:\n%s", m.test, m.says, out)
			}
		})
	}
}

// overlay returns a file that has the go command compile the mutant in place of the original.
func (m mutant) overlay(t *testing.T) string {
	t.Helper()
	check := func(err error) {
		if err != nil {
			t.Fatal(err)
		}
	}
	original, err := filepath.Abs(filepath.Join("..", m.file))
	check(err)
	source, err := os.ReadFile(original)
	check(err)
	if n := strings.Count(string(source), m.old); n != 1 {
		t.Fatalf("%s has %q %d times; bring this mutant up to date", m.file, m.old, n)
	}
	mutated, overlay := filepath.Join(t.TempDir(), "mutant.go"), filepath.Join(t.TempDir(), "overlay.json")
	check(os.WriteFile(mutated, []byte(strings.Replace(string(source), m.old, m.new, 1)), 0o644))
	text, err := json.Marshal(map[string]any{"Replace": map[string]string{original: mutated}})
	check(err)
	check(os.WriteFile(overlay, text, 0o644))
	return overlay
}
