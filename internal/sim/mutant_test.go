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
	{"no gate", "protocol/gate.go", "return rank < p.openRanks(i, f) || onCredit", "return true || onCredit",
		"sim.TestAStarvedPeerStaysWithinTheGate", ErrOverspent.Error()},
	{"every rank open", "protocol/gate.go", "p.gateFor(class).Ranks(n)", "p.job.Peers + 0*n",
		"sim.TestACutOffMinorityReadsLittle", ErrOverspent.Error()},
	{"a gate that stays shut", "protocol/gate.go", "p.gateFor(class).Ranks(n)", "min(p.gateFor(class).Ranks(n), p.job.Faulty)",
		"sim.TestTheGateOpensForVictimsPickedFromTheOrders", ErrStuck.Error()},
	{"the count of reads forgotten", "depot/reading.go", "\td.SetReads(d.reads)\n", "",
		"sim.TestRestartsDoNotPassTheCeiling", ErrSavedLost.Error()},

	{"record before data", "store/sync.go",
		"if err := s.files.sync(s.journal.file); err != nil {\n\t\treturn err\n\t}\n\tif err := s.journal.append(s.encode(&b)); err != nil {",
		"if err := errors.Join(s.journal.append(s.encode(&b)), s.files.sync(s.journal.file)); err != nil {",
		"sim.TestPowerLossAtAnyMoment", ErrSavedLost.Error()},
	{"parts of pieces forgotten", "depot/depot.go", "\td.saveParts()\n", "",
		"sim.TestPowerLossAtAnyMoment", ErrPaidTwice.Error()},
	{"recovered bytes believed", "protocol/pieces.go", "case e.Data == nil || e.Root != s.root[i]:", "case e.Data == nil:",
		"sim.TestDamagedDisksAreRepaired", ErrWrongBytes.Error()},

	{"quorum one short", "ledger/ledger.go", "least = min(least, need-votes)", "least = min(least, need-1-votes)",
		"sim.TestColludersAheadOfAllHonestReaders", "wrong bytes"},
	{"as many backers as liars", "ledger/ledger.go", "l.liarsAtLarge() + 1 - backers", "l.liarsAtLarge() - backers",
		"sim.TestColludersAheadOfAllHonestReaders", "wrong bytes"},
	{"a convicted claimant counted twice in a prefix", "ledger/ledger.go", "} else if l.marked[peer] {", "}\nif l.marked[peer] {",
		"ledger.TestLiarsAloneNeverSettle", "settled a root"},
	{"a convicted claimant counted as a backer", "ledger/ledger.go", "if !l.Convicted(int(peer)) {", "if true {",
		"ledger.TestLiarsAloneNeverSettle", "settled a root"},
	{"as many endorsers as liars", "ledger/endorse.go", "> l.liarsAtLarge()", ">= l.liarsAtLarge()",
		"protocol.TestLiarsAloneEndorseNothing", "all at large"},
	{"a convict counted as an endorser", "ledger/endorse.go", " || l.Convicted(f.Peer)", "",
		"protocol.TestLiarsAloneEndorseNothing", "one convicted"},
	{"the contents left out of a farewell's signature", "ledger/notary.go", "\th.Write(body)\n", "\tif purpose != 'd' {\n\t\th.Write(body)\n\t}\n",
		"protocol.TestLiarsAloneEndorseNothing", "farewell altered"},
	{"any page of roots believed", "ledger/roots.go", "&& merkle.Verify(", "|| false && merkle.Verify(",
		"protocol.TestAPageMustBeOfTheEndorsedList", "forged"},
	{"a forged list endorsed by liars alone", "ledger/endorse.go", "> l.liarsAtLarge()", ">= l.liarsAtLarge()",
		"sim.TestColludersEndorseAForgeryFirst", "wrong bytes"},
	{"an altered page believed", "ledger/roots.go", "&& merkle.Verify(", "|| false && merkle.Verify(",
		"sim.TestLatecomersOutlastEveryAttackOnEndorsement", "wrong bytes"},
	{"notes spared after the checksum is blamed", "protocol/endorse.go", " && !p.blamed", "",
		"sim.TestAQuorumThatBlamesTheChecksumLeaves", ErrStuck.Error()},
	{"as many endorsers as liars, under the fuzzer", "ledger/endorse.go", "> l.liarsAtLarge()", ">= l.liarsAtLarge()",
		"protocol.FuzzEndorsement", "no honest peer endorsed"},
	{"any page believed, under the fuzzer", "ledger/roots.go", "&& merkle.Verify(", "|| false && merkle.Verify(",
		"protocol.FuzzEndorsement", "forgery"},
	{"the job left out of a signature", "ledger/notary.go", "\th.Write(n.Job.ID[:])\n", "",
		"ledger.TestSignaturesMeanNothingInAnotherJob", "only there"},
	{"bytes not hashed on arrival", "protocol/pull.go", "\tp.release(l, r)\n\tintact :=", "\tp.release(l, r)\n\troot = p.pieces.root[i]\n\tintact := true ||",
		"sim.TestWrongBytesUnderTrueHashes", ErrWrongBytes.Error()},
	{"forgeries passed on by real processes", "protocol/pull.go", "\tp.release(l, r)\n\tintact :=", "\tp.release(l, r)\n\troot = p.pieces.root[i]\n\tintact := true ||",
		"lab.TestNoForgeryIsRelayed", "the promise that no forged byte is relayed"},
	{"provisional taken as settled", "protocol/pieces.go", "return p.standing(i, root), false", "return p.standing(i, root), true",
		"sim.TestColludersAheadOfAllHonestReaders", ErrWrongBytes.Error()},
	{"an accuser believed", "protocol/convict.go", "{ p.judge(e, truth) }", "{ p.judge(e, e.Truth.Leaf) }",
		"sim.TestFalseAccusersConvictOnlyThemselves", ErrFramed.Error()},
	{"a checksum not compared", "protocol/files.go", "case e.Sum == p.job.Files[e.File].Checksum.Sum:", "case true:",
		"sim.TestAWrongHashEndsInFailure", ErrWrongBytes.Error()},

	// These undo a fix, to show that its regression test still bites.
	{"spot checks not called off", "protocol/duty.go", "\tp.stopLookUps(i)\n", "",
		"sim.TestNoReadIsRetriedOnceItsPieceIsSaved", ErrPaidTwice.Error()},
	{"evidence filed all at once", "node/report.go", "\tn.filing.Lock()\n\tdefer n.filing.Unlock()\n", "",
		"node.TestConvictionsDoNotTakeAThreadEach", "more threads"},
	{"no scrub in a stall", "protocol/files.go", "settled || p.aloneInDoubt()", "settled",
		"sim.TestRotIsFoundAfterTheOthersHaveMatched", ErrStuck.Error()},
	{"no scrub before blaming the checksum", "protocol/files.go", "!f.scrubbed && (settled", "!f.scrubbed && p.hints.stall < 0 && (settled",
		"sim.TestRotIsNeverBlamedOnTheChecksum", ErrSavedLost.Error()},
	{"no rescue", "protocol/rescue.go", "if !p.desperate() || l.flow.inFlight > 0 {", "if true {",
		"sim.TestAPieceIsFetchedFromAfarThoughNeighboursPromiseIt", ErrStuck.Error()},
	{"credit spent on rejoining", "protocol/gate.go", "p.now >= p.hints.rejoining &&", "!p.hints.cutOff &&",
		"protocol.TestNoCreditIsSpentOnRejoining", "spends credit"},
	{"one gate for the seal and the data", "protocol/gate.go", "if f.seal {", "if false {",
		"sim.TestTheGateOpensForAMissingPageOfTheSeal", ErrStuck.Error()},
	{"an untried link never rescues", "protocol/rescue.go", "l.flow.latency > 0 && other", "other",
		"protocol.TestAnUntriedLinkIsAskedForWhatTheOnlyTriedOneSitsOn", "is not asked"},
	{"only the gate of its own depth", "protocol/gate.go", "open = max(open, p.gate.shallow[depth])", "",
		"protocol.TestAPeerThatIsAheadStillReadsWhatTheOthersWaitFor", "never read"},
	{"no doubts kept for the end", "protocol/doubt.go", "allowed += maxDoubts", "",
		"sim.TestFalseDoubtsDoNotHideAWrongSeal", ErrStuck.Error()},
	{"no reads once the checksum is blamed", "protocol/duty.go", "p.failed && !p.blamed", "p.failed",
		"sim.TestAPeerThatHasBlamedTheChecksumStillDoesItsPart", ErrStuck.Error()},
	{"leaving once the hash is blamed", "protocol/peer.go", "Stay: p.blamed", "Stay: false",
		"sim.TestPeersThatBlameTheHashStayForOneThatIsLate", ErrStuck.Error()},
	{"a wrong seal forgotten", "protocol/doubt.go", "p.emit(Record{wire.Encode(nil, d.own)})", "",
		"sim.TestAWrongHashIsFoundAgainWhenTheOthersHaveLeft", ErrStuck.Error()},
	{"leaving before the neighbours have every farewell", "protocol/farewell.go", "c.in != nil || c.out != nil || ", "",
		"sim.TestNobodyLeavesBeforeTheLastFarewellIsOut", ErrStuck.Error()},
	{"leaving in the middle of a dial", "protocol/farewell.go", " || c.dialing && c.dialed < before", "",
		"protocol.TestARestartedPeerDoesNotLeaveWhileItDials", "leaves before"},
	{"no lease on a ring's link", "protocol/neighbours.go", " && p.hints.stall < longStall {", " {",
		"protocol.TestInALongStallEachLinkIsKeptInTurn", "safe from the rings"},
	{"a peer that is done drops a suspect importer", "protocol/neighbours.go", " && p.notes.farewells[p.self] == nil", "",
		"protocol.TestAPeerThatIsStalledOrDoneKeepsItsLinkToASuspectImporter", "done: the link to the importer is closed"},
	{"a stalled peer drops a suspect importer", "protocol/neighbours.go", " && !p.desperate()", "",
		"protocol.TestAPeerThatIsStalledOrDoneKeepsItsLinkToASuspectImporter", "stalled: the link to the importer is closed"},
	{"a shirker not forgiven when it signs", "protocol/claims.go", "p.hints.shirks[c.Signer] = false", "",
		"protocol.TestAShirkerIsForgivenAsSoonAsItSigns", "the one that has signed, true"},
	{"no allowance for slow gossip", "protocol/hints.go", "2*silences[living/2]", "0",
		"protocol.TestSilenceIsToleratedForLongerWhereWordSpreadsSlowly", "tolerates 8s, not 12s"},
	{"no allowance for slow batches", "protocol/hints.go", "least*3/2", "least*0",
		"protocol.TestNobodyShirksForWaitingAsLongBetweenBatchesAsThisPeerWould", "after 4 patiences"},
	{"shirkers judged without the fleet's pace", "protocol/hints.go", " && p.sinceBatch(peer) >= 2*h.usualGap", "",
		"protocol.TestAShirkerIsJudgedByThePaceOfTheFleet", "before it could have missed"},
	{"silence judged without the fleet's pace", "protocol/hints.go", "p.hints.usualGap*3/2", "0",
		"protocol.TestSilenceIsToleratedForLongerWhereBatchesAreSlow", "8s apart: tolerates 8s"},
	{"a read that is called off keeps nothing", "depot/reading.go", "arrived > 0 {", "false && arrived > 0 {",
		"depot.TestWhatArrivedOfAnAbandonedReadSurvives", "must read from byte 0"},
	{"a jammed link gets every pulse", "protocol/pulse.go", "l.echo > 4*longQueue", "false",
		"sim.TestPulsesDoNotFillAThinDownlink", ErrStuck.Error()},
	{"old convictions kept from new links", "protocol/peer.go", "\t\t\tp.pressEvidence(l)\n", "",
		"sim.TestAConvictionThatOnlyAStalledPeerKnowsIsPassedOn", ErrStuck.Error()},
	{"skipped notes never offered again", "protocol/peer.go", "\t\t\tp.recycle(l)\n", "",
		"protocol.TestAStalledPeerEndsALinkWhoseNotesItSkipped", "stays open"},
	{"a read-back that outlasts the match", "protocol/files.go", "\t\tp.endScrub(f)\n", "",
		"protocol.TestAReadBackEndsOnceTheChecksumMatches", "more pieces back"},
	{"pieces offered ahead of the seal", "protocol/offer.go", " || p.pieces.unsealed.Has(i)", "",
		"protocol.TestAPieceIsOfferedOnlyOnceItMatchesTheSeal", "is offered before"},
	{"a piece never offered once it matches the seal", "protocol/pieces.go", "if s.held.Has(piece) {", "if false {",
		"protocol.TestAPieceIsOfferedOnlyOnceItMatchesTheSeal", "is not offered"},
	{"a request abandoned on its way", "source/reader.go", "err != nil && !d.unanswered.Load()", "err != nil",
		"source.TestAReadThatIsCalledOffEndsWithTheVaultsAnswer", "may be on its way"},
	{"saved ahead of the vault's answer", "node/disk.go", "d.chunkRanges(d.withhold(saved))", "d.chunkRanges(saved)",
		"node.TestAPieceIsNotCalledSavedWhileARequestForItIsOnItsWay", "saved, want"},
	{"a request sent after it was called off", "source/reader.go", " || d.wanted.Err() != nil {", " {",
		"source.TestAReadThatIsCalledOffSendsNothingMore", "the vault got"},
	{"shaky pieces pass the gate uncounted", "protocol/gate.go", "g.shaky = p.ranksFor(either)", "g.shaky = ranks",
		"protocol.TestLiarsThatAreCaughtOutDoNotOpenTheGate", "where its credit"},
	{"holdouts wait for a stall", "protocol/peer.go", "\t\tp.ageHoldouts()\n", "",
		"protocol.TestOnlyAFewHoldoutsGetSpareReaders", "it read []"},
	{"spare readers for any number of holdouts", "protocol/holdouts.go", "n/spareBudget/max(holding.Count(0, n), 1)", "n",
		"protocol.TestOnlyAFewHoldoutsGetSpareReaders", "as a spare reader"},
	{"a stale read-back believed", "protocol/pieces.go", "p.pieces.reload[i] = true", "",
		"protocol.TestAReadBackFromBeforeTheRotDoesNotClearTheDisk", "blames the checksum: true"},
	{"lost claims not signed again", "protocol/files.go", "\t\tp.signUnsettled(f)\n", "",
		"protocol.TestAPeerThatBlamesTheChecksumSignsWhatHasNoQuorum", "has not signed"},
	{"reading before any neighbour has answered", "protocol/arrival.go", "p.unanswered() || ", "",
		"sim.TestANewcomerReadsOnlyItsSampleWhoeverIsSlow", "its sample is"},
	{"reading among peers that are all done", "protocol/duty.go", "p.amongTheFinished() || ", "",
		"sim.TestANewcomerReadsOnlyItsSampleWhoeverIsSlow", "its sample is"},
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
