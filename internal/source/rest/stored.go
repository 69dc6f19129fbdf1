package rest

import (
	"bufio"
	"compress/gzip"
	"errors"
	"io"
	"net/http"
	"strings"
	"sync"

	"mete/internal/source/backend"
)

// An AsStored client gets the stored bytes of objects that were uploaded with "Content-Encoding: gzip". Google's store unpacks those for
// a client that does not accept gzip. Only an object that is said to be stored so is asked for with gzip, so nothing else is compressed on its way.
type AsStored struct {
	Client Doer
	packed sync.Map // the paths of such objects
}

var errUnpacked = errors.New("the vault unpacked an object that is stored compressed; asking for the stored bytes")

func (c *AsStored) Do(req *http.Request) (*http.Response, error) {
	resp, err := c.do(req)
	if err == errUnpacked && req.Method == http.MethodHead { // a GET may have been billed, so its caller must charge the next
		return c.do(req)
	}
	return resp, err
}

func (c *AsStored) do(req *http.Request) (*http.Response, error) {
	_, wasPacked := c.packed.Load(req.URL.Path)
	if wasPacked {
		req = req.Clone(req.Context())
		req.Header.Set("Accept-Encoding", "gzip")
	}
	resp, err := c.Client.Do(req)
	if err != nil || resp.StatusCode >= http.StatusMultipleChoices {
		return resp, err
	}
	switch packed := resp.Header.Get("X-Goog-Stored-Content-Encoding") == "gzip"; {
	case packed && !wasPacked && resp.Header.Get("Content-Encoding") != "gzip":
		c.packed.Store(req.URL.Path, true)
	case wasPacked && !packed: // it has been replaced
		c.packed.Delete(req.URL.Path)
	default:
		return resp, nil
	}
	resp.Body.Close()
	return nil, errUnpacked
}

// WholeFile returns the answer for backend.WholeFile. It unpacks a document that is stored compressed, as by 'gcloud storage cp -Z'.
func WholeFile(body io.ReadCloser, encoding string, e backend.Edition) (*backend.Answer, error) {
	if !strings.Contains(strings.ToLower(encoding), "gzip") { // some stores add "aws-chunked"
		return &backend.Answer{ReadCloser: body, Edition: e}, nil
	}
	stored := bufio.NewReader(body)
	var text io.Reader = stored
	start, err := stored.Peek(len(gzipMagic))
	if string(start) == gzipMagic { // an uploader may label a whole folder alike
		text, err = gzip.NewReader(stored)
	}
	if err != nil && err != io.EOF {
		body.Close()
		return nil, err
	}
	return &backend.Answer{ReadCloser: struct {
		io.Reader
		io.Closer
	}{text, body}, Edition: e}, nil
}

const gzipMagic = "\x1f\x8b"
