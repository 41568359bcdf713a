package uploadpack

import (
	"strings"

	"github.com/veltrane/packlog/internal/git/protocol"
)

// negotiateWithKeepalives calls negotiate, which writes nothing in a stateless session. Meanwhile it sends
// keepalives to isomorphic-git, which fails after 5 s of silence. That client demultiplexes the whole
// response, whereas the others accept no sideband packet before the pack.
func (s *session) negotiateWithKeepalives(capabilities protocol.Capabilities, negotiate func() error) error {
	agent, _ := capabilities.GetValue("agent")
	if !s.isStateless || !strings.HasPrefix(agent, "git/isomorphic-git") {
		return negotiate()
	}
	sideband, hasStarted := protocol.NewSidebandWriter(s.output, protocol.Sideband64kPacketSize), false
	stopKeepalive := protocol.StartKeepalive(s.service.options.KeepaliveInterval, func() error {
		hasStarted = true
		return sideband.WriteKeepalive()
	})
	defer stopKeepalive() // Also if negotiate panics.
	err := negotiate()
	stopKeepalive()
	if err != nil && hasStarted { // It is too late for an HTTP status.
		s.isErrorReported = true
		_ = sideband.WriteError(describeError(err)) // The client may be gone.
	}
	return err
}
