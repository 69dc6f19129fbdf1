package job

// MostLiars is at least the Liars of any job that so many members run under d, if that lets peers lie. It is never 0.
func (d Declaration) MostLiars(members int) int { return max(fraction(d.Liars, members), 1) }
