package depot

import "maps"

// A shrinking is a map by piece that gives back its memory as it empties, which Go's maps do not. The zero value is empty.
type shrinking[V any] struct {
	byPiece map[int]V
	most    int // entries that the map has had
}

func (s *shrinking[V]) set(piece int, v V) {
	if s.byPiece == nil {
		s.byPiece = map[int]V{}
	}
	s.byPiece[piece] = v
	s.most = max(s.most, len(s.byPiece))
}

func (s *shrinking[V]) delete(piece int) {
	const worthCopying = 1024
	if delete(s.byPiece, piece); s.most >= worthCopying && len(s.byPiece) < s.most/4 {
		s.byPiece, s.most = maps.Collect(maps.All(s.byPiece)), len(s.byPiece)
	}
}
