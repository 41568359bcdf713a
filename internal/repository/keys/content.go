package keys

import "strings"

// ParseContentKey returns the base and the hash in the key of a pack under uploads/ or packs/. Only an upload has the other fields.
func ParseContentKey(key string) (content Upload, isPack bool) {
	if strings.HasPrefix(key, PacksRoot) {
		_, name, _ := splitKey(key)
		content, isPack = parseContentName(name)
	} else {
		content, isPack = ParseUploadKey(key)
	}
	return content, isPack && content.HasPack
}
