package settings

import (
	"fmt"
	"net"
	"unicode/utf8"
)

// CheckAdvertiseAddress returns an error unless other nodes can dial the value of
// --advertise or, if that is empty, of --listen.
func CheckAdvertiseAddress(listenAddress, advertiseAddress string) error {
	flagName, address := "advertise", advertiseAddress
	if address == "" {
		flagName, address = "listen", listenAddress
	}
	host, _, err := net.SplitHostPort(address)
	if err != nil || !utf8.ValidString(address) {
		return fmt.Errorf("--%s is %q, expected HOST:PORT", flagName, address)
	}
	if host == "" || net.ParseIP(host).IsUnspecified() {
		return fmt.Errorf("other nodes cannot dial --%s %q; set --advertise to an address of this machine", flagName, address)
	}
	return nil
}
