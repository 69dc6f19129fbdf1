package planted

// These undo a fix, to show that its regression test still bites.
var undoneFixes = []mutant{
	{"a doubted file read back only while its verdict stands", "protocol/verify/files.go", "f.doubted && !f.failed {", "f.verdict == mismatch && !f.failed {",
		"protocol/poll.TestADoubtedFileIsReadBackThoughItsHashHasBegunAgain", "never found"},
	{"a level that does not wait for a hash", "protocol/poll/read.go", "p.hashed = hashed + s.Pieces()", "p.hashed = hashed",
		"protocol/poll.TestTheLevelWaitsForOneHashAndNoMore", "a hash is running"},
	{"a level that waits for every hash", "protocol/poll/read.go", "(hashed >= p.hashed || !s.Hashing())", "!s.Hashing()",
		"protocol/poll.TestTheLevelWaitsForOneHashAndNoMore", "a second hash is running"},
	{"a stalled peer drops a suspect importer", "protocol/swarm/rings.go", " && !s.advice.Stalled() && s.view.Farewell", " && s.view.Farewell",
		"protocol/swarm.TestOnlyAPeerThatIsGettingOnDropsASuspectImporter/stalled", "the link is kept: false"},
	{"a finished peer drops a suspect importer", "protocol/swarm/rings.go", "Stalled() && s.view.Farewell(s.self) == nil", "Stalled()",
		"protocol/swarm.TestOnlyAPeerThatIsGettingOnDropsASuspectImporter/done", "the link is kept: false"},
	{"a slow call gets no more time", "protocol/swarm/links.go", "c.leased += 3 * (s.now - c.dialed)", "",
		"protocol/swarm.TestACallThatWasSlowToConnectIsKeptLonger", "took 7s to connect"},
	{"openings asked for though they queue", "protocol/gossip/compare.go", "max(g.now-l.put-queued, 0)", "0",
		"protocol/gossip.TestAnOpeningThatQueuedHoldsBackTheNextQuestion", "2 questions have been put"},
	{"leaving once the seal is blamed", "protocol/verify/pieces.go", `s.blame("%s, or use --rule quorum"`, `s.fail("%s, or use --rule quorum"`,
		"protocol/verify.TestAPeerThatFindsTheSealWrongStays", "Stay:false"},
}
