package auth

import (
	"fmt"
	"net/http"
	"net/netip"
	"slices"
	"strings"
)

// AddressRange is an IP address or a CIDR block. The zero value contains no address.
type AddressRange struct{ prefix netip.Prefix }

// UnmarshalText implements encoding.TextUnmarshaler.
func (r *AddressRange) UnmarshalText(text []byte) (err error) {
	value := strings.TrimSpace(string(text))
	if address, err := netip.ParseAddr(value); err == nil {
		r.prefix = netip.PrefixFrom(address.Unmap(), address.Unmap().BitLen())
		return nil
	}
	if r.prefix, err = netip.ParsePrefix(value); err != nil {
		return fmt.Errorf("expected an IP address or a CIDR block, got %q", value)
	}
	return nil
}

func containsAddress(ranges []AddressRange, address netip.Addr) bool {
	return slices.ContainsFunc(ranges, func(element AddressRange) bool { return element.prefix.Contains(address) })
}

// parseHopAddress returns the zero value unless hop is an IP address with an optional port.
func parseHopAddress(hop string) netip.Addr {
	address, _ := netip.ParseAddr(strings.Trim(hop, "[]"))
	if withPort, err := netip.ParseAddrPort(hop); err == nil {
		address = withPort.Addr()
	}
	return address.Unmap().WithZone("")
}

// SetTrustedProxies names the peers whose last entry in X-Forwarded-For is authentic. Call it before the first request.
func (a *Authenticator) SetTrustedProxies(proxies []AddressRange) { a.trustedProxies = proxies }

// checkSourceAddress returns ErrForbidden unless the client of request is in sourceAddress, a comma-separated list of ranges.
func (a *Authenticator) checkSourceAddress(request *http.Request, sourceAddress string) error {
	var allowed []AddressRange
	for element := range strings.SplitSeq(sourceAddress, ",") {
		var parsed AddressRange
		if parsed.UnmarshalText([]byte(element)) == nil {
			allowed = append(allowed, parsed)
		}
	}
	forwarded := strings.Join(request.Header.Values("X-Forwarded-For"), ",")
	hops := append(strings.Fields(strings.ReplaceAll(forwarded, ",", " ")), request.RemoteAddr)
	index := len(hops) - 1
	if index == 0 && containsAddress(a.trustedProxies, parseHopAddress(request.RemoteAddr)) {
		return fmt.Errorf("%w: the credential is limited to the source addresses %s; the proxy at %s must append the client's address to X-Forwarded-For",
			ErrForbidden, sourceAddress, request.RemoteAddr)
	}
	for index > 0 && containsAddress(a.trustedProxies, parseHopAddress(hops[index])) {
		index--
	}
	clientHops := []string{hops[index]}
	if index > 0 && index == len(hops)-1 { // The peer may be an unlisted proxy within sourceAddress. Its entry can deny access, but not grant it.
		clientHops = append(clientHops, hops[index-1])
	}
	for _, hop := range clientHops {
		if !containsAddress(allowed, parseHopAddress(hop)) {
			return fmt.Errorf("%w: the credential is limited to the source addresses %s, and the request is from %.60q; "+
				"if that is an HTTP proxy, it must append to X-Forwarded-For and be in the server's --trusted-proxy", ErrForbidden, sourceAddress, hop)
		}
	}
	return nil
}
