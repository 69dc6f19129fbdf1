package planted

const (
	inherited   = "replica.TestWhatIsInherited"
	strikeRule  = "ledger.TestStrikesSettleAsTheRuleSays"
	exactNights = "sim.TestDrawnNightsWithExactReads"
)

var inStrikes = []mutant{
	{"strikes without --exact-reads", "ledger/ledger.go", "j.Declaration.ExactReads && ", "",
		"ledger.TestNobodyIsStruckByDefault", "is struck without"},
	{"a lowered quorum with no half quorum", "ledger/strikes.go", "lacks > 0 || v.struckCount == 0 {", "true {",
		"protocol/verify.TestTestimonyAboutOneStaleChunkIsNoVote", "bytes of the liars' choice"},
	{"a struck voter counted twice", "ledger/strikes.go", "- v.unstruck(t);", "- t.Votes();",
		strikeRule, "the rule says false"},
	{"a struck voter in a crowd counted twice", "ledger/strikes.go", "voters &^ v.struck[w]", "voters &^ (v.struck[w] & 0)",
		"ledger.TestTheDeclaredLiarsSettleNothingHoweverManyAreStruck", "settled a root"},
	{"one voter too few beside the struck", "ledger/strikes.go", "max(v.job.Liars+1-struck,", "max(v.job.Liars+1-struck-min(struck, 1),",
		"ledger.TestTheDeclaredLiarsSettleNothingHoweverManyAreStruck", "settled a root"},
	{"a convict struck twice", "ledger/strikes.go", " || l.struck.Has(peer) {", " {",
		"ledger.TestTheDeclaredLiarsSettleNothingHoweverManyAreStruck", "settled a root"},
	{"strikes that outlast a pardon", "ledger/ledger.go", "clear(l.struck)\n\tl.liars, l.convicts, l.struckCount = 0, 0, 0", "l.liars, l.convicts = 0, 0",
		strikeRule, "but the rule says"},
	{"more struck than may lie", "ledger/strikes.go", "if struck > v.job.Liars {", "if false {",
		strikeRule, "the rule says false"},
	{"a strike that prompts no new look", "ledger/settle.go", "int32(l.struckCount)\n", "int32(0)\n",
		strikeRule, "the rule says true"},
	{"a strike on the judge's own read", "protocol/verify/strikes.go", "(!ok || s.hasQuorum(i) &&", "(!ok || s.sure.Has(i) &&",
		"protocol/verify.TestOnlyAQuorumAgainstAConvictStrikesIt", "struck: true"},
	{"every convict struck at once", "protocol/verify/evidence.go", "\ts.alarmed = true\n\ts.caught()\n", "\ts.alarmed = true\n\ts.ledger.Strike(peer)\n\ts.caught()\n",
		exactNights, "has struck peer"},
	{"--exact-reads left out of the job's ID", "job/job.go", "if j.Declaration.ExactReads {", "if false {",
		"job.TestEveryTermChangesTheID", "exact reads"},
	{"a follower's lead believed by a member", "protocol/swarm/heartbeat.go", "if !s.mayLead(l) {", "if false {",
		"sim.TestHostileFollowersDoNotHoldUpTrustedMembers", "more than it should take"},
	{"a forging follower that is not banned", "protocol/swarm/conduct.go", "if v.Attested() && !s.isMember(l.peer) {", "if false {",
		"sim.TestHostileFollowersDoNotHoldUpTrustedMembers", "more than it should take"},
	{"lowered quorums that a later job inherits", "facts/judge.go", " && (declared.ExactReads || !why.ExactReads)", "",
		inherited, "exact_reads,_then_not"},
	{"a read without --exact-reads that votes in a job with it", "facts/judge.go", "(why.ExactReads || !j.job.Declaration.ExactReads || !Signs(j.job))", "true",
		"facts.TestWhatEachKindOfEvidenceIsWorth", "a read from before --exact-reads"},
	{"evidence that leaves out --exact-reads", "depot/witness.go", "why.ExactReads = j.Declaration.ExactReads", "",
		inherited, "exact_reads,_then_not"},
}
