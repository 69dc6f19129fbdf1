package seal

// Reads are the chunks that the vault bills for the parts of a seal that come before a job. A part that is not read from the vault has none.
type Reads struct{ Trailer, Listing int64 }
