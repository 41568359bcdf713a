package admission

import "context"

// PushFootprint is the memory of a push over one transport.
type PushFootprint struct {
	// Running is at least what the transfer of its pack charges to Overflow, so that no admitted push is refused there.
	Running int64
	// Queued is the memory of its connection before any input is read.
	Queued int64
}

// These were measured on stalled pushes. See journal/bugs/concurrent-transfers-are-refused.md.
var (
	HTTPPushFootprint = PushFootprint{Running: 64 << 10, Queued: 32 << 10}
	SSHPushFootprint  = PushFootprint{Running: 128 << 10, Queued: 72 << 10}
)

// AdmitPush waits until a push may read its input. The caller holds no other lease, and releases the result after
// the push's report. It fails with ErrOverloaded only if the connections of the waiting pushes fill their share.
func AdmitPush(ctx context.Context, footprint PushFootprint) (*Lease, error) {
	connection := &Meter{ctx: ctx, resource: QueuedPushes, description: "memory for queued pushes"}
	defer connection.Close()
	if err := connection.SetSize(footprint.Queued); err != nil {
		return nil, err
	}
	return Reserve(ctx, RunningPushes, footprint.Running)
}
