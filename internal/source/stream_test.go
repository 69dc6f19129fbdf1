package source_test

import (
	"bytes"
	"io"
	"net/http"
	"testing"
	"time"

	"mete/internal/faketime"
	. "mete/internal/source/sourcetest"
)

func TestAStreamAsksForItsRangesTogetherAndGivesThemInOrder(t *testing.T) {
	t.Parallel()
	data := RandomBytes(9 << 20)
	faketime.Test(t, func(t *testing.T) {
		src := InMemory(t, "/file", func(w http.ResponseWriter, r *http.Request) {
			time.Sleep(time.Second / time.Duration(1+len(r.Header.Get("Range")))) // the first range comes last
			w.Header().Set("ETag", `"v"`)
			http.ServeContent(w, r, "", time.Time{}, bytes.NewReader(data))
		})
		reader, _ := CountingReader(src)
		f, began := MustList(t, src)[0], time.Now()
		stream := reader.Stream(t.Context(), f)
		defer stream.Close()
		if got, err := io.ReadAll(stream); err != nil || !bytes.Equal(got, data) || time.Since(began) > time.Second/10 {
			t.Errorf("%d bytes in %v, with the error %v", len(got), time.Since(began), err)
		}
	})
}
