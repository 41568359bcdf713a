package doctor

import (
	"context"
	"fmt"

	"github.com/veltrane/packlog/internal/objstore"
)

const minioSyncAdvice = "start MinIO with MINIO_FS_OSYNC=on"

// syncAdviceByProfile holds, for each store that acknowledges a write before it is on disk, the setting that changes this.
var syncAdviceByProfile = map[string]string{
	objstore.MinIOProfile.Name:        minioSyncAdvice,
	objstore.PatchedMinIOProfile.Name: minioSyncAdvice,
	objstore.VersityProfile.Name:      "mount its file system with the options sync and dirsync",
}

// CheckDurability fails for a store that does not sync its writes by default, unless
// the operator has stated that it does. No request can detect the store's setting.
func CheckDurability(profile objstore.Profile, isStatedDurable bool) error {
	if advice := syncAdviceByProfile[profile.Name]; advice != "" && !isStatedDurable {
		return fmt.Errorf("%w: by default, %s does not sync a write before it acknowledges it, so a power cut loses pushes; %s, and then pass --store-is-durable",
			objstore.ErrUnsuitable, profile.Name, advice)
	}
	return nil
}

func (e *examination) checkDurability(context.Context) (string, error) {
	detail := "not tested: the store must sync each write before it acknowledges it"
	if e.isStatedDurable {
		detail = "not tested: --store-is-durable states that the store syncs each write"
	}
	return detail, CheckDurability(e.store.GetProfile(), e.isStatedDurable)
}
