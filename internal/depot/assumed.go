package depot

// PassAssumed is PassUnread for one piece, which has passed a check.
func (d *Depot) PassAssumed(piece int) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.assumed[piece] {
		d.pass(d.unchecked.byPiece[piece])
	}
}
