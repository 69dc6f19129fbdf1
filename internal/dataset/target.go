package dataset

import "unique"

// A Target is where a symbolic link leads. Few entries have one, so it takes half the room of a string. Equal ones are ==.
type Target struct{ text unique.Handle[string] }

// LinkTo returns the Target with this text. That of "" is the zero value.
func LinkTo(text string) Target {
	if text == "" {
		return Target{}
	}
	return Target{unique.Make(text)}
}

func (t Target) String() string {
	if t == (Target{}) {
		return ""
	}
	return t.text.Value()
}

// MarshalText has JSON write a Target as a string.
func (t Target) MarshalText() ([]byte, error) { return []byte(t.String()), nil }

// UnmarshalText undoes MarshalText.
func (t *Target) UnmarshalText(text []byte) error {
	*t = LinkTo(string(text))
	return nil
}
