package source

const DefaultIdleTimeout = defaultIdleTimeout

func DocumentOf(s Source) *Document { return &Document{life: documentLife, source: s} }
