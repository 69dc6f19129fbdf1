package node

// PledgedRoom is the room on the disk that the node holds for the files that it has yet to begin.
func (n *Node) PledgedRoom() int64 { return n.depot.PledgedRoom() }
