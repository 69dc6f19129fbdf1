package state

const (
	Spared Name = "spared" // marks an archived job that the next publish does not supersede
)
