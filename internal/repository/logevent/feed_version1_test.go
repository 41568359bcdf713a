package logevent

import (
	"encoding/binary"
	"hash/crc32"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/repository/repolog"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

func encodeVersion1Record(slot uint64, operation *repostate.Operation) []byte {
	frame := (&repostate.SlotRecord{Slot: slot, Decisions: repostate.DecisionList{{ID: repostate.UploadID{byte(slot)}, Operation: operation}}}).Encode()
	frame = frame[:len(frame)-crc32.Size]
	frame[len("PLSL")] = 1
	return binary.BigEndian.AppendUint32(frame, crc32.Checksum(frame, crc32.MakeTable(crc32.Castagnoli)))
}

func TestFeedSpansTheRestoresOfVersion1(t *testing.T) {
	creation, deletion := &repostate.Operation{Create: &repostate.Create{}}, &repostate.Operation{Delete: &repostate.Delete{}}
	newRestore := func(pinID uint64) *repostate.Operation {
		return &repostate.Operation{Create: &repostate.Create{RestoredPinID: pinID}}
	}
	for name, test := range map[string]struct {
		operations        []*repostate.Operation
		expectedFirstSlot uint64
	}{
		"restored":                   {[]*repostate.Operation{creation, deletion, newRestore(2)}, 1},
		"restored twice":             {[]*repostate.Operation{creation, deletion, newRestore(2), deletion, newRestore(4)}, 1},
		"reused name":                {[]*repostate.Operation{creation, deletion, creation}, 3},
		"later repository restored":  {[]*repostate.Operation{creation, deletion, creation, deletion, newRestore(4)}, 3},
		"former repository restored": {[]*repostate.Operation{creation, deletion, creation, deletion, newRestore(2)}, 5},
	} {
		store := objstore.NewMemory()
		for index, operation := range test.operations {
			slot := uint64(index + 1)
			require.NoError(t, store.Create(t.Context(), keys.GetSlotKey("acme/app", slot), encodeVersion1Record(slot, operation)))
		}
		client := repolog.NewClient(store, repolog.Options{})
		t.Cleanup(client.Close)
		log := client.Open("acme/app")
		state, err := log.ReadState(t.Context(), repolog.Fresh)
		require.NoError(t, err)
		for range 2 { // The second call uses the cached first slot.
			page, err := ReadPage(t.Context(), log, GetEndOfSlot(0), state, 10)
			require.NoError(t, err)
			assert.Equal(t, test.expectedFirstSlot, page.Events[0].Slot, name)
		}
	}
}
