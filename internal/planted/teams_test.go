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
}
