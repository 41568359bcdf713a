package repostate

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/repository/keys"
)

func newInlinePush() *Operation {
	id := object.NewID(bytes.Repeat([]byte{7}, object.SHA1.Size()))
	return &Operation{
		Actor: "agent", ValidatedAt: 9, ObservedAt: new(uint64(10)),
		Pack: &Pack{Size: 20_000, ObjectCount: 18, Summary: bytes.Repeat([]byte{0xff}, 84)},
		Push: &Push{Updates: []RefUpdate{{Name: "refs/heads/agent/1", New: id}}},
	}
}

func TestInlineManifestDecodesOnlyWhenIntact(t *testing.T) {
	withOptions := newInlinePush()
	withOptions.Push.Options = []string{"ci.skip"}
	for _, operation := range []*Operation{newInlinePush(), withOptions, {Fence: &Fence{Floor: 3}}} {
		manifest := EncodeInlineManifest(operation, operation.Pack != nil)
		decoded, err := DecodeInlineManifest(manifest)
		require.NoError(t, err)
		assert.Equal(t, operation, decoded)
		for length := range manifest {
			_, err := DecodeInlineManifest(manifest[:length])
			require.ErrorIs(t, err, ErrDamaged)
		}
	}
}

func TestSlotStoresTheManifestOfAKeyOnce(t *testing.T) {
	otherPush := newInlinePush()
	otherPush.ValidatedAt++
	var sizes []int
	for _, manifest := range [][]byte{nil, EncodeInlineManifest(newInlinePush(), true), EncodeInlineManifest(otherPush, true)} {
		push := newInlinePush()
		push.Pack.Key, push.Pack.Base = keys.Upload{Base: 9, Expiry: 25, HasPack: true}.GetKeyWithManifest("acme/app.js", manifest), 9
		record := &SlotRecord{Slot: 10, Decisions: DecisionList{{Expiry: 25, Operation: push}}}
		decoded, err := DecodeRecord(record.Seal(), record.Slot)
		require.NoError(t, err)
		assert.Equal(t, record, decoded)
		sizes = append(sizes, len(record.Encode()))
	}
	assert.Less(t, sizes[1], sizes[0]+10)
}

func TestSlotOmitsThePositionOfAKey(t *testing.T) {
	positioned, push := newInlinePush(), newInlinePush()
	positioned.Position = &Position{Slot: 9, Hash: SlotHash{1}}
	manifest := EncodeInlineManifest(positioned, true)
	push.Pack.Key, push.Pack.Base = keys.Upload{Base: 9, Expiry: 25, HasPack: true}.GetKeyWithManifest("acme/app", manifest), 9
	record := &SlotRecord{Slot: 10, Decisions: DecisionList{{Expiry: 25, Operation: push}}}
	decoded, err := DecodeRecord(record.Seal(), record.Slot)
	require.NoError(t, err)
	assert.Equal(t, record, decoded)
	assert.Less(t, len(record.Encode()), 2*len(manifest))
}
