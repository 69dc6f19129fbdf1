package planted

const forgeableNights = "ledger.TestTeamsCanBeForgedOnNoMoreNightsThanTheRiskAllows"

var inTeams = []mutant{
	{"a table for teams, and orders without", "job/orders.go", ".InTeams(j.QuorumTable().Team())", "",
		forgeableNights, "not as declared"},
	{"the same teams every night", "order/teams.go", `stream(o.seed, []byte("teams"))`, `stream([32]byte{}, []byte("teams"))`,
		forgeableNights, "not as declared"},
	{"the risk of one team paid for all", "quorum/table.go", "float64(min(count, pieces)))", "1)",
		"quorum.TestTablesWithTeamsKeepTheRisk", "the risk is"},
	{"the teams' risk spent again on the tails", "quorum/table.go", "0, 0, team.cost", "0, 0, 0.0",
		"quorum.TestTablesWithTeamsKeepTheRisk", "the risk is"},
	{"teams in a job that asks for no seed", "quorum/table.go", " && alone.quiet <= liars", " && size <= liars",
		"quorum.TestTablesWithTeamsKeepTheRisk", "where there was none"},
	{"a ceiling for faulty peers that ignore the teams", "quorum/gate.go", "faulty, g.team, g.lnAimed)", "faulty, 0, g.lnAimed)",
		"quorum.TestNoTeamIsUnluckierThanTheCeilingSupposes", "the bound at rank"},
	{"passes that wait for nobody", "protocol/advice/passes.go", "r.reading || debtors > f+(k-f)/8", "r.reading || f < 0",
		"sim.TestPassesWaitForTheFleet", "the bound"},
	{"passes that stop at the usual run", "protocol/advice/passes.go", "a.pass < a.job.Peers-1", "a.pass < usual",
		"sim.TestAForgeryCostsAPassForEachLiarInItsRun", "the backstop"},
	{"a pass that reads the next peer's pieces", "order/circle.go", "o.seat(peer) - o.seat(o.First(piece))", "o.seat(o.First(piece)) - o.seat(peer)",
		"order.TestEachPassGivesEachPeerTheSameLoad", "is not that of"},
}
