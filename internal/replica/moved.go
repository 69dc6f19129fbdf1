package replica

//go:fix inline
type Estate = Imported

var Inherit = Import
