package mesh

import "golang.org/x/net/proxy"

// NewDialer is now Network.Dialer.
//
//go:fix inline
func NewDialer(proxyURL string) (proxy.ContextDialer, error) {
	return Network{Proxy: proxyURL}.Dialer()
}
