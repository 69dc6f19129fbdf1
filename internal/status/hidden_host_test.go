package status

import "testing"

func TestThePageNamesNoHostOfTheVault(t *testing.T) {
	t.Parallel()
	for note, want := range map[string]string{
		`Get "https://vault.example/secret/a": dial tcp 192.0.2.1:443: connect: connection refused`: `Get ".../a": dial tcp ...: connect: connection refused`,
		`dial tcp: lookup vault.example on 192.0.2.53:53: no such host`:                             `dial tcp: lookup ...: no such host`,
		`read tcp [2001:db8::2]:5->[2001:db8::1]:443: i/o timeout`:                                  `read tcp ...: i/o timeout`,
		`x509: certificate is valid for a.example, b.example, not vault.example`:                    `x509: certificate is ...`,
	} {
		if got := (&View{Peers: []Peer{{Note: note}}}).hideURLs().Peers[0].Note; got != want {
			t.Errorf("the page shows %q, want %q", got, want)
		}
	}
}
