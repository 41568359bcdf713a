package uploadpack

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"github.com/veltrane/packlog/internal/git/protocol"
	"github.com/veltrane/packlog/internal/process/trace"
	"github.com/veltrane/packlog/internal/repository/odb/packgen"
	"github.com/veltrane/packlog/internal/service/clientio"
)

// packChannel sends a pack with progress and keepalives, or bare to a client without a sideband.
type packChannel struct {
	client *clientio.Output
	output bufferedOutput
	// sideband is nil for a bare pack.
	sideband      *protocol.SidebandWriter
	isQuiet       bool
	stopKeepalive func()
}

func openPackChannel(client *clientio.Output, options packOptions, keepaliveInterval time.Duration) *packChannel {
	channel := &packChannel{client: client, output: bufferedOutput{pool: &outputBuffers, destination: client}, isQuiet: options.isQuiet}
	if options.sidebandSize > 0 {
		channel.sideband = protocol.NewSidebandWriter(&channel.output, options.sidebandSize)
		channel.stopKeepalive = protocol.StartKeepalive(keepaliveInterval, channel.sideband.WriteKeepalive)
	}
	return channel
}

func (c *packChannel) writePack(ctx context.Context, plan *packgen.Plan, pauser packgen.Pauser) error {
	trace.StartPhase(ctx, trace.PhaseSend)
	if c.sideband == nil {
		return plan.WriteWithPauses(ctx, &c.output, pauser)
	}
	if !c.isQuiet {
		if err := c.sideband.WriteProgress(fmt.Sprintf("Enumerating objects: %d, done.\n", plan.GetObjectCount())); err != nil {
			return err
		}
	}
	packets := bufferedOutput{pool: &packetBuffers, destination: c.sideband}
	if err := cmp.Or(plan.WriteWithPauses(ctx, &packets, pauser), packets.releaseBuffer()); err != nil {
		return err
	}
	c.stopKeepalive()
	return c.sideband.Close()
}

func (c *packChannel) flushBuffer() error {
	if c.sideband == nil {
		return c.output.Flush()
	}
	return c.sideband.WriteKeepalive() // Its lock excludes the timer's keepalives.
}

// writeError sends a fatal error. A bare pack cannot carry one: the client finds it truncated.
func (c *packChannel) writeError(message string) {
	if c.sideband != nil {
		_ = c.sideband.WriteError(message) // The client may be gone.
	}
}

func (c *packChannel) closeChannel() error {
	if c.sideband != nil {
		c.stopKeepalive()
	}
	return c.output.releaseBuffer()
}
