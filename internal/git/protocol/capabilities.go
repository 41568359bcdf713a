// Package protocol holds the parts of git's wire protocol that push and fetch
// share: versions, capabilities, sideband multiplexing and keepalives.
package protocol

import "strings"

// AgentCapability identifies the server to clients.
const AgentCapability = "agent=packlog"

// Version is a version of the wire protocol.
type Version int

// The protocol versions.
const (
	Version0 Version = iota
	Version1
	Version2
)

// ParseVersion returns the highest known version that parameters requests.
// parameters is the Git-Protocol header or the GIT_PROTOCOL variable.
func ParseVersion(parameters string) Version {
	version := Version0
	for parameter := range strings.SplitSeq(parameters, ":") {
		switch strings.TrimSpace(parameter) {
		case "version=1":
			version = max(version, Version1)
		case "version=2":
			version = Version2
		}
	}
	return version
}

// Capabilities is a list of "name" and "name=value" entries.
type Capabilities []string

// ParseCapabilities parses the space-separated list of protocols v0 and v1.
func ParseCapabilities(text string) Capabilities { return strings.Fields(text) }

// Has reports whether the list holds name, with or without a value.
func (c Capabilities) Has(name string) bool {
	_, found := c.GetValue(name)
	return found
}

// GetValue returns the value of the first entry called name.
func (c Capabilities) GetValue(name string) (value string, found bool) {
	for _, entry := range c {
		if entryName, value, _ := strings.Cut(entry, "="); entryName == name {
			return value, true
		}
	}
	return "", false
}

// String returns the space-separated list of protocols v0 and v1.
func (c Capabilities) String() string { return strings.Join(c, " ") }
