package node

// FollowRedirects distrusts the way from the vault if a listing has shown that it is not the one that the URL says.
func (c *Config) FollowRedirects(l Listing) {
	if l.LedAway && !c.Policy.ReadOnce {
		c.ReadTwice, c.Policy.ReadTwice = true, true
	}
}
