package refname

import (
	"encoding/base64"
	"unicode/utf8"
)

// EncodeIfNotUTF8 returns name in base64 if a JSON string cannot hold it, and otherwise "".
func EncodeIfNotUTF8(name string) string {
	if utf8.ValidString(name) {
		return ""
	}
	return base64.StdEncoding.EncodeToString([]byte(name))
}
