package storedpack

// Role is the part that a segment has in a regrouping, which moves the versions of each file into one segment.
type Role uint8

// The values are stored in the bucket.
const (
	// RoleNone is that of a pack that was never regrouped.
	RoleNone Role = 0
	// RoleBlobs is that of a segment with the blobs of a range of paths.
	RoleBlobs Role = 1
	// RoleHistory is that of a segment from which a regrouping has removed blobs.
	RoleHistory Role = 2
)

// versionWithRole is the version of a summary that has a role after its flags.
const versionWithRole = 2

// GetRole returns GraphSummary.Role of an encoded summary.
func GetRole(encoded []byte) Role {
	if len(encoded) < 3 || encoded[0] != versionWithRole {
		return RoleNone
	}
	return Role(encoded[2])
}
