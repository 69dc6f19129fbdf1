package objects

import (
	"context"
	"fmt"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"mete/internal/faketime"
	"mete/internal/source/backend"
)

// listNames lists a store that takes a second for each 1,000 keys. seek may spoil where a range starts.
func listNames(t *testing.T, names []string, seek func(at int) (int, error)) (requests, seconds int) {
	faketime.Test(t, func(t *testing.T) {
		var asked atomic.Int64
		began := time.Now()
		keys, err := ListAll(t.Context(), func(_ context.Context, r *Range) (err error) {
			at, _ := slices.BinarySearch(names, r.After)
			if r.After != "" {
				at, err = seek(at)
			}
			for n, more := 0, err == nil; more; n++ {
				if n%1000 == 0 {
					asked.Add(1)
					time.Sleep(time.Second)
				}
				if more = at+n < len(names); more {
					more, err = r.Take(Key{Name: names[at+n]})
				}
			}
			return err
		}, nil, false, true)
		var got []string
		keys.Each(func(k Key) error { got = append(got, k.Name); return nil })
		if err != nil || !slices.Equal(got, names) {
			t.Errorf("it listed %d keys of %d, with the error %v", len(got), len(names), err)
		}
		requests, seconds = int(asked.Load()), int(time.Since(began)/time.Second)
	})
	return requests, seconds
}

func sortedNames(count int, name func(n int) string) (names []string) {
	for n := range count {
		names = append(names, name(n))
	}
	slices.Sort(names)
	return names
}

func TestALongListingIsSplitIntoRanges(t *testing.T) {
	t.Parallel()
	const pages = 100
	for shape, name := range map[string]func(int) string{
		"numbered": func(n int) string { return fmt.Sprintf("part-%07d.bin", n) },
		"hashed":   func(n int) string { return fmt.Sprintf("%08x", uint32(n)*2654435761) },
		"nested":   func(n int) string { return fmt.Sprintf("lib/package%d/module%d/%d.py", n%7, n%211, n) },
	} {
		requests, seconds := listNames(t, sortedNames(pages*1000, name), func(at int) (int, error) { return at, nil })
		if t.Logf("%s: %d requests, in %d round trips", shape, requests, seconds); requests > pages*4/3 || seconds > pages*2/3 {
			t.Fail()
		}
	}
}

func TestAStoreThatSeeksWronglyIsStillListedWhole(t *testing.T) {
	t.Parallel()
	names := sortedNames(24000, func(n int) string { return fmt.Sprintf("%05d", n) })
	listNames(t, names, func(at int) (int, error) { return at + 1, nil })
	listNames(t, names, func(int) (int, error) { return 0, nil })
	listNames(t, names, func(int) (int, error) { return len(names), nil })
	listNames(t, names, func(int) (int, error) { return 0, backend.ErrUnsupported })
}

// SeaweedFS lists all of "images/" before "images.txt", though that sorts first.
func TestAStoreThatListsByFolderLosesNoNewKey(t *testing.T) {
	t.Parallel()
	names := sortedNames(2500, func(n int) string { return fmt.Sprintf("images/%04d", n) })
	store := func(_ context.Context, r *Range) error {
		for _, name := range names[slices.Index(names, r.After)+1:] {
			if more, err := r.Take(Key{Name: name}); !more {
				return err
			}
		}
		return nil
	}
	keys, _ := ListAll(t.Context(), store, nil, false, false)
	pages, _ := Paginate(keys)
	names = append(names, "images.txt")
	if !slices.ContainsFunc(pages, func(p backend.Page) bool { sum, _ := Peek(t.Context(), store, p); return sum != p.Sum }) {
		t.Error("no page shows the new key")
	}
	keys, err := ListAll(t.Context(), store, pages, false, false)
	if page, _ := OnePage(keys); err != nil || page.Entries != len(names) {
		t.Errorf("it listed %d keys of %d, with the error %v", page.Entries, len(names), err)
	}
}
