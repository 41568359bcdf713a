// Package tenant stores the settings of namespaces, measures their usage, and refuses the writes that
// their settings forbid. See journal/tenants.md.
package tenant

import (
	"cmp"
	"errors"
	"hash/crc32"
	"maps"
	"time"

	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository/keys"
)

// Settings is the configuration of one namespace. The zero value is the default.
type Settings struct {
	ReadOnly bool `json:"read_only,omitzero"`
	// MaxBytes is the quota, or 0 for none.
	MaxBytes int64       `json:"max_bytes,omitzero"`
	Webhook  Webhook     `json:"webhook,omitzero"`
	Requests RequestList `json:"requests,omitzero"`
	// UpdatedAt increases with each change. It decides between the settings of two backups.
	UpdatedAt time.Time `json:"updated_at,omitzero"`
}

// Webhook is the receiver of a namespace's events. The zero value is none.
type Webhook struct {
	URL string `json:"url"`
	// Secrets holds the signing secrets, separated by white space.
	Secrets string `json:"secrets"`
	// Since is the time from which events must be delivered.
	Since time.Time `json:"since"`
}

// ClockTolerance is how far the timestamp of a slot can be behind the store's clock, which shows whole seconds.
const ClockTolerance = objstore.MaxClockSkew + 5*time.Second

// GetSubscriptionStart returns a whole second that precedes the timestamp of every later slot.
func GetSubscriptionStart(clock *objstore.Clock) time.Time {
	return cmp.Or(clock.GetMinStoreTime(time.Now()), time.Now()).Add(-ClockTolerance).UTC().Truncate(time.Second)
}

// Description is a namespace, as the JSON API and the command line show it.
type Description struct {
	Name          string `json:"name"`
	ReadOnly      bool   `json:"read_only"`
	MaxBytes      int64  `json:"max_bytes"`
	WebhookURL    string `json:"webhook_url"`
	WebhookSecret string `json:"webhook_secret,omitempty"`
}

// Describe returns s as the settings of namespace, with the secret.
func (s Settings) Describe(namespace string) Description {
	return Description{Name: namespace, ReadOnly: s.ReadOnly, MaxBytes: s.MaxBytes, WebhookURL: s.Webhook.URL, WebhookSecret: s.Webhook.Secrets}
}

// SettingsByNamespace is the content of a shard or of a backup. A namespace that was
// reset to the defaults keeps its entry, so that a restore does not revive earlier settings.
type SettingsByNamespace map[string]Settings

func (s SettingsByNamespace) addLaterSettings(other SettingsByNamespace) (isChanged bool) {
	for namespace, settings := range other {
		if settings.UpdatedAt.After(s[namespace].UpdatedAt) {
			s[namespace], isChanged = settings, true
		}
	}
	return isChanged
}

// errUnchanged ends an update of the Index that would change nothing.
var errUnchanged = errors.New("the settings are unchanged")

// Index names the current version of each shard that exists. It is immutable.
type Index map[uint8]ShardVersion

// ShardVersion identifies one immutable object. The nonce separates the writers of one generation.
type ShardVersion struct {
	Generation uint32 `json:"g"`
	Nonce      uint32 `json:"n"`
}

func (v ShardVersion) getKey(shard uint8) string {
	return keys.GetSettingsKey(shard, v.Generation, v.Nonce)
}

// MergeWith returns the later version of each shard.
func (i Index) MergeWith(other Index) Index {
	merged := Index{}
	maps.Copy(merged, i)
	for shard, version := range other {
		if known := merged[shard]; cmp.Or(cmp.Compare(version.Generation, known.Generation), cmp.Compare(version.Nonce, known.Nonce)) > 0 {
			merged[shard] = version
		}
	}
	return merged
}

func getShard(namespace string) uint8 { return uint8(crc32.ChecksumIEEE([]byte(namespace))) }
