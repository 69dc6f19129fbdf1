package sections

import (
	"bufio"
	"bytes"
	"reflect"
	"testing"
)

func reader(b []byte) *bufio.Reader { return bufio.NewReader(bytes.NewReader(b)) }

// FuzzMessages reads any bytes as a request and as a refusal. Whatever is accepted must survive another trip.
func FuzzMessages(f *testing.F) {
	f.Add(request{requestHead: requestHead{Purpose: firstCircle, Search: 7, Size: 9, Have: 2}, address: "a:1", region: "eu"}.encode())
	f.Add(refusal{3, []referral{{referralHead{Member: callee, Search: 1}, ""}, {referralHead{Member: -1, Search: 2}, "b:2"}}}.encode(busy)[1:])
	f.Fuzz(func(t *testing.T, said []byte) {
		if r, err := readRequest(reader(said)); err == nil && !bytes.HasPrefix(said, r.encode()) {
			t.Errorf("the request %+v has another form", r)
		}
		if first, err := readRefusal(reader(said)); err == nil {
			if again, err := readRefusal(reader(first.encode(busy)[1:])); err != nil || len(first.referrals) > mostReferrals || !reflect.DeepEqual(first, again) {
				t.Errorf("the refusal %v comes back as %v, %v", first, again, err)
			}
		}
	})
}
