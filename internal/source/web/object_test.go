package web_test

import (
	"net/url"
	"strings"
	"testing"

	. "mete/internal/source/sourcetest"
	"mete/internal/source/web"
)

func TestWhichURLsNameOneObject(t *testing.T) {
	t.Parallel()
	object := func(raw string) string {
		u, err := url.Parse(raw)
		Must(t, err)
		return web.ObjectAt(u)
	}
	for _, c := range []struct {
		a, b string
		same bool
	}{
		{"http://ada:x@eu/ref.fa", "https://bob:y@us:8443/ref%2Efa", true},
		{"/f?versionId=1&X-Amz-Signature=a&X-Amz-Date=1", "/f?X-Amz-Date=2&X-Amz-Signature=b&versionId=1", true},
		{"/f?sv=1&se=1&sp=r&skoid=a&sig=a", "/f?sv=1&se=2&sp=rl&skoid=b&sig=b", true},
		{"/f?md5=a&expires=1", "/f?access_token=b", true},
		{"/soft.fa", "/hard.fa", false},
		{"/f?versionId=1&token=a", "/f?versionId=2&token=a", false},
		{"/f?snapshot=1&sig=a", "/f?snapshot=2&sig=a", false},
		{"/f?md5=a", "/f?md5=b", false},
		{"/f?key=a", "/f?key=b", false},
		{"/f?a=1;b=1", "/f?a=1;b=2", false},
	} {
		if (object(c.a) == object(c.b)) != c.same {
			t.Errorf("%s is %s, and %s is %s", c.a, object(c.a), c.b, object(c.b))
		}
	}
	if name := object("/f?unknown=" + Secret); strings.Contains(name, Secret) {
		t.Errorf("%s shows the query", name)
	}
}
