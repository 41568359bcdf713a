package revocation

import (
	"slices"
	"time"
)

// CoversList reports whether exported has every entry of earlier that has not expired. Both are results of ExportList.
func CoversList(exported, earlier []byte) (bool, error) {
	var lists [2]List
	for index, data := range [][]byte{exported, earlier} {
		if len(data) > 0 {
			var err error
			if lists[index], err = decodeList(data); err != nil {
				return false, err
			}
		}
	}
	for _, entries := range lists[0].Entries.selectUncovered(lists[1].Entries) {
		if slices.ContainsFunc(entries, func(entry Entry) bool { return !entry.hasExpired(time.Now()) }) {
			return false, nil
		}
	}
	return true, nil
}
