package quorum

// LongestRun is the length of the longest run of faulty peers in a random circle of the fleet, of which at least so
// many are to be expected. Only runs count that begin with the first reader of one of so many pieces.
func LongestRun(peers, faulty, pieces int, expected float64) (length int) {
	// Each run follows a sound peer.
	for runs := float64(min(peers-faulty, pieces)); length < faulty; length++ {
		if runs *= float64(faulty-length) / float64(peers-1-length); runs < expected {
			break
		}
	}
	return length
}
