package repostate

import (
	"reflect"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
)

// The CBOR library silently omits all the fields that share a number.
func TestStoredFieldsHaveDistinctNumbers(t *testing.T) {
	isVisited := map[reflect.Type]bool{}
	var checkType func(stored reflect.Type)
	checkType = func(stored reflect.Type) {
		for stored.Kind() == reflect.Pointer || stored.Kind() == reflect.Slice {
			stored = stored.Elem()
		}
		if stored.Kind() != reflect.Struct || isVisited[stored] {
			return
		}
		isVisited[stored] = true
		namesByNumber := map[string]string{}
		for field := range stored.Fields() {
			if number, _, _ := strings.Cut(field.Tag.Get("cbor"), ","); number != "" && number != "-" {
				assert.Empty(t, namesByNumber[number], "%s.%s has the number of another field", stored.Name(), field.Name)
				namesByNumber[number] = field.Name
			}
			checkType(field.Type)
		}
	}
	for _, frame := range []any{SlotRecord{}, Checkpoint{}, Manifest{}} {
		checkType(reflect.TypeOf(frame))
	}
}
