package uploadpack

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"time"

	"github.com/veltrane/packlog/internal/git/protocol"
	"github.com/veltrane/packlog/internal/odb"
)

// packChannel sends a pack with progress and keepalives, or bare to a client without a sideband.
type packChannel struct {
	output io.Writer
	// sideband is nil for a bare pack.
	sideband      *protocol.SidebandWriter
	isQuiet       bool
	stopKeepalive func()
}

func newPackChannel(output io.Writer, options packOptions) *packChannel {
	channel := &packChannel{output: output, isQuiet: options.isQuiet, stopKeepalive: func() {}}
	if options.sidebandSize > 0 {
		channel.sideband = protocol.NewSidebandWriter(output, options.sidebandSize)
	}
	return channel
}

func openPackChannel(output io.Writer, options packOptions, keepaliveInterval time.Duration) *packChannel {
	channel := newPackChannel(output, options)
	if channel.sideband != nil {
		channel.stopKeepalive = protocol.StartKeepalive(keepaliveInterval, channel.sideband.WriteKeepalive)
	}
	return channel
}

func (c *packChannel) writeResult(cached result) error {
	c.stopKeepalive()
	if err := c.writeObjectCount(cached.objectCount); err != nil {
		return err
	}
	if _, err := c.output.Write(cached.data); err != nil {
		return err
	}
	return c.writeEnd()
}

func (c *packChannel) streamPack(ctx context.Context, plan *odb.PackPlan) error {
	if err := c.writeObjectCount(plan.ObjectCount()); err != nil {
		return err
	}
	if err := c.writeData(ctx, plan); err != nil {
		return err
	}
	c.stopKeepalive()
	return c.writeEnd()
}

func (c *packChannel) writeData(ctx context.Context, plan *odb.PackPlan) error {
	if c.sideband == nil {
		return plan.Write(ctx, c.output)
	}
	packets := bufio.NewWriterSize(c.sideband, c.sideband.MaxDataSize())
	if err := plan.Write(ctx, packets); err != nil {
		return err
	}
	return packets.Flush()
}

func (c *packChannel) writeObjectCount(count int) error {
	if c.sideband == nil || c.isQuiet {
		return nil
	}
	return c.sideband.WriteProgress(fmt.Sprintf("Enumerating objects: %d, done.\n", count))
}

func (c *packChannel) writeEnd() error {
	if c.sideband == nil {
		return nil
	}
	return c.sideband.Close()
}

// writeError sends a fatal error. A bare pack cannot carry one: the client finds it truncated.
func (c *packChannel) writeError(message string) error {
	if c.sideband == nil {
		return nil
	}
	return c.sideband.WriteError(message)
}
