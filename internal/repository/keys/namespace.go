package keys

import (
	"fmt"
	"strings"
)

const (
	// SettingsRoot is the prefix of the shards of the namespaces' settings.
	SettingsRoot = "settings/"
	// UsageRoot is the prefix of the cached measurements of each namespace. They may be deleted at any time.
	UsageRoot = "usage/"
)

// GetSettingsPrefix returns the prefix of the versions of one shard.
func GetSettingsPrefix(shard uint8) string { return fmt.Sprintf("%s%02x/", SettingsRoot, shard) }

// GetSettingsKey returns the key of one version of shard. Later generations sort last.
func GetSettingsKey(shard uint8, generation, nonce uint32) string {
	return fmt.Sprintf("%s%08x-%08x", GetSettingsPrefix(shard), generation, nonce)
}

// ParseSettingsKey is the inverse of GetSettingsKey.
func ParseSettingsKey(key string) (shard uint8, generation, nonce uint32, ok bool) {
	_, err := fmt.Sscanf(key, SettingsRoot+"%02x/%08x-%08x", &shard, &generation, &nonce)
	return shard, generation, nonce, err == nil && key == GetSettingsKey(shard, generation, nonce)
}

// GetUsageTableKey returns the key of the sizes of the repositories of namespace.
func GetUsageTableKey(namespace string) string { return UsageRoot + namespace + "/repositories" }

// GetUsageTotalKey returns the key of the last total of a namespace that has a quota.
func GetUsageTotalKey(namespace string) string { return UsageRoot + namespace + "/total" }

// IsUsageKey reports whether key is a result of GetUsageTableKey or GetUsageTotalKey.
func IsUsageKey(key string) bool {
	namespace, _, _ := strings.Cut(strings.TrimPrefix(key, UsageRoot), "/")
	return key == GetUsageTableKey(namespace) || key == GetUsageTotalKey(namespace)
}
