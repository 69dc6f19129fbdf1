package advice

// Lapse calls for another survey, as any change of the suspects does.
func (a *Advisor) Lapse() { a.stale = true }
