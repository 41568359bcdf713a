package objstore

import (
	"fmt"
	"strings"
	"time"
)

// Profile says where a store may deviate from the contract of Store. Each defense
// against a defect runs only if the profile has that defect. See journal/store-profiles.md.
type Profile struct {
	Name string
	// MayLoseWrites: an acknowledged write may be absent or truncated after a restart of the store.
	MayLoseWrites bool
	// MayOverwrite: Create replaces an existing object without a warning, as when the store fails to read that object.
	MayOverwrite bool
	// MayIgnoreConditions: its operator can change the store, or a proxy before it, so that every Create replaces an existing object.
	MayIgnoreConditions bool
	// MayOmitKeys: List skips the keys that the store fails to read, and returns no error.
	MayOmitKeys bool
	// MayFailCorruptReads: Get of a corrupt object fails like a request during an outage.
	MayFailCorruptReads bool
	// MayDenyValidWrites: a PUT can get AccessDenied while other keys of its directory are deleted, as in a store on a file system.
	MayDenyValidWrites bool
	// LocksKeys: each Create, also a losing one, delays all other requests for its key, and waits until no read of it is in progress.
	LocksKeys bool
	// SerializesListings: concurrent listings delay each other.
	SerializesListings bool
	// MinKeyWriteInterval, unless 0, is the interval below which the store throttles the writes of one key.
	MinKeyWriteInterval time.Duration
}

// The profiles of the known stores.
var (
	// AWSProfile has no defect.
	AWSProfile = Profile{Name: "aws"}
	// CephProfile has MayOverwrite, because Ceph ignores conditions from the instant at which versioning is enabled.
	CephProfile = Profile{Name: "ceph", MayLoseWrites: true, MayIgnoreConditions: true, MayFailCorruptReads: true, MayOverwrite: true}
	// GenericProfile is for a store that enforces conditions and lists every key, such as the embedded one.
	GenericProfile = Profile{Name: "generic", MayLoseWrites: true, MayIgnoreConditions: true, MayFailCorruptReads: true, MayDenyValidWrites: true}
	MinIOProfile   = Profile{Name: "minio", MayLoseWrites: true, MayIgnoreConditions: true, MayFailCorruptReads: true, MayDenyValidWrites: true, MayOmitKeys: true, MayOverwrite: true, LocksKeys: true, SerializesListings: true}
	// PatchedMinIOProfile is for a MinIO that fails a conditional write if it cannot read the existing object.
	PatchedMinIOProfile = Profile{Name: "minio-patched", MayLoseWrites: true, MayIgnoreConditions: true, MayFailCorruptReads: true, MayDenyValidWrites: true, MayOmitKeys: true, LocksKeys: true, SerializesListings: true}
	R2Profile           = Profile{Name: "r2", MayLoseWrites: true, MayFailCorruptReads: true, MinKeyWriteInterval: time.Second}
	VersityProfile      = Profile{Name: "versitygw", MayLoseWrites: true, MayIgnoreConditions: true, MayFailCorruptReads: true, MayDenyValidWrites: true, MayOverwrite: true}
	// UnknownProfile applies to every store that is not recognized. It may be any of the others behind a proxy that hides its headers.
	UnknownProfile = Profile{Name: "unknown", MayLoseWrites: true, MayIgnoreConditions: true, MayFailCorruptReads: true, MayDenyValidWrites: true, MayOmitKeys: true, MayOverwrite: true}
)

// FindProfile returns the profile with name, in any letter case.
func FindProfile(name string) (Profile, error) {
	var names []string
	for _, profile := range []Profile{AWSProfile, CephProfile, GenericProfile, MinIOProfile, PatchedMinIOProfile, R2Profile, UnknownProfile, VersityProfile} {
		if strings.EqualFold(strings.TrimSpace(name), profile.Name) {
			return profile, nil
		}
		names = append(names, profile.Name)
	}
	return Profile{}, fmt.Errorf("unknown store profile %q, expected one of %s", name, strings.Join(names, ", "))
}

// String returns the name and the defects of p.
func (p Profile) String() string {
	var defects []string
	addDefect := func(isPresent bool, description string) {
		if isPresent {
			defects = append(defects, description)
		}
	}
	addDefect(p.MayLoseWrites, "may lose acknowledged writes")
	addDefect(p.MayOverwrite, "may overwrite despite put-if-absent")
	addDefect(p.MayOmitKeys, "may omit keys from listings")
	addDefect(p.MayFailCorruptReads, "may answer 5xx for a corrupt object")
	addDefect(p.MinKeyWriteInterval > 0, fmt.Sprintf("admits one write per key in %s", p.MinKeyWriteInterval))
	addDefect(len(defects) == 0, "no known defect")
	return p.Name + ": " + strings.Join(defects, ", ")
}

// WithProfile returns store with another Profile.
func WithProfile(store Store, profile Profile) Store { return profiledStore{store, profile} }

type profiledStore struct {
	Store
	profile Profile
}

func (s profiledStore) GetProfile() Profile { return s.profile }
