package keys

import (
	"path"
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestParseSlotKeyRejectsDirectoryMarkersAndPartialFiles(t *testing.T) {
	key := GetSlotKey("acme/app", 3)
	for _, other := range []string{path.Dir(key) + "/", GetSlotsPrefix("acme/app"), key + ".1a2b3c4d.partial"} {
		_, isSlot := ParseSlotKey(other)
		assert.False(t, isSlot, other)
	}
}
