package cli

import (
	"errors"
	"net"
	"strings"

	"mete/internal/mesh"
)

// forms refuse the text that no command could use, by the name of its flag.
var forms = map[string]func(string) error{
	"listen":  checkAddress,
	"metrics": checkPortOrAddress,
	"web":     checkPortOrAddress,
	"peer-proxy": func(proxy string) error {
		if _, err := (mesh.Network{Proxy: proxy}).Dialer(); err != nil {
			return errors.New("it must look like socks5://[user:password@]host:port")
		}
		return nil
	},
	"out": func(path string) error {
		if strings.HasPrefix(path+"/", "~/") {
			return errors.New("only a shell expands ~; write the folder out, give a relative path, or write ./~ for a folder of that name")
		}
		return nil
	},
}

func checkAddress(address string) error {
	_, port, err := net.SplitHostPort(address)
	if err == nil {
		_, err = net.LookupPort("tcp", port)
	}
	return err
}

func checkPortOrAddress(address string) error {
	if !strings.Contains(address, ":") {
		address = ":" + address
	}
	return checkAddress(address)
}
