package backend

import "context"

type wantedKey struct{}

// WithWanted lets List spare the requests for what the caller will discard. wanted is given a file's name,
// or a folder's with a final "/". An unwanted folder may then be listed as empty, and an unwanted file by its name alone.
func WithWanted(ctx context.Context, wanted func(name string) bool) context.Context {
	return context.WithValue(ctx, wantedKey{}, wanted)
}

// Wanted reports whether List must describe a file, or go into a folder.
func Wanted(ctx context.Context, name string) bool {
	wanted, _ := ctx.Value(wantedKey{}).(func(string) bool)
	return wanted == nil || name == "" || wanted(name)
}
