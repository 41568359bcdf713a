package clonepack

import (
	"cmp"
	"context"
	"encoding/hex"
	"errors"
	"slices"
	"time"

	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// A repository gets a pack once minDemandCount clones within demandPeriod have found none, and at most one per demandPeriod.
const (
	minDemandCount = 3
	demandPeriod   = 10 * time.Minute
)

// packSearch is the search of one clone. It keeps nothing for the next one, which therefore sees every purge.
type packSearch struct {
	*Service
	clone Clone
	// files holds the unexpired keys of the clone's scope in the last listing.
	files map[keys.CloneFileType][]listedFile
	// checkedPackIDs holds the packs that have an unexpired claim of a check in the last listing.
	checkedPackIDs []string
	// isRejected holds the keys of the packs that do not suit the clone, or whose tips are damaged.
	isRejected map[string]bool
}

type listedFile struct {
	keys.CloneFile
	objstore.ObjectInfo
}

func (s *packSearch) listFiles(ctx context.Context) error {
	s.files, s.checkedPackIDs = make(map[keys.CloneFileType][]listedFile), nil
	query := objstore.ListQuery{Prefix: keys.GetDerivedKey(s.clone.Repository.Name, keys.ClonePack, "")}
	for info, err := range objstore.ListAll(ctx, s.options.Store, query) {
		if err != nil {
			return err
		}
		switch file, ok := keys.ParseCloneKey(info.Key); {
		case !ok || !file.ExpiresAt.After(s.options.Clock.ReadTime()):
		case file.Type == keys.CloneCheck:
			s.checkedPackIDs = append(s.checkedPackIDs, file.ID)
		case file.Scope == s.clone.getName():
			s.files[file.Type] = append(s.files[file.Type], listedFile{file, info})
		}
	}
	return nil
}

// findOffer returns the largest history, or the newest tree, that suits the clone and outlives a new URL, or nil.
func (s *packSearch) findOffer(ctx context.Context) (*Offer, error) {
	if err := s.listFiles(ctx); err != nil {
		return nil, err
	}
	packs := s.files[keys.CloneContent]
	slices.SortFunc(packs, func(left, right listedFile) int {
		if s.clone.IsShallow {
			return cmp.Compare(right.Slot, left.Slot)
		}
		return cmp.Compare(right.Size, left.Size)
	})
	for _, pack := range packs {
		if s.isRejected[pack.Key] || pack.ExpiresAt.Sub(s.options.Clock.ReadTime()) < 2*URLLifetime {
			continue
		}
		if offer, err := s.offerPack(ctx, pack); offer != nil || err != nil && !errors.Is(err, objstore.ErrNotFound) {
			return offer, err
		}
	}
	return nil, nil
}

func (s *packSearch) offerPack(ctx context.Context, pack listedFile) (*Offer, error) {
	tips, err := loadTips(ctx, s.clone.Repository, pack.CloneFile)
	if errors.Is(err, repostate.ErrDamaged) || errors.Is(err, repostate.ErrUnknownVersion) {
		s.logFailure(ctx, "a clone pack with unreadable tips is skipped", s.clone, err)
		s.isRejected[pack.Key] = true
		return nil, nil
	}
	if err != nil {
		return nil, err
	}
	if isSuitable, err := s.clone.acceptsPackOf(ctx, tips, pack.Slot); !isSuitable {
		s.isRejected[pack.Key] = true
		return nil, err
	}
	url, err := s.options.Signer.SignURL(ctx, pack.Key, URLLifetime)
	if err != nil {
		return nil, err
	}
	s.startCheck(pack)
	return &Offer{URL: url, Checksum: pack.ID, Size: pack.Size, Tips: tips}, nil
}

// recordDemand counts the clone, and starts a write if enough clones have found no pack.
// It returns when some instance last started one, or the zero time.
func (s *packSearch) recordDemand(ctx context.Context) (claimedAt time.Time, err error) {
	now, nonce := s.options.Clock.ReadTime(), s.clone.Repository.Log.Runtime.DrawNonce()
	if len(s.files[keys.CloneDemand]) < minDemandCount {
		demand := keys.CloneFile{ExpiresAt: now.Add(demandPeriod), ID: hex.EncodeToString(nonce[:]), Scope: s.clone.getName(), Type: keys.CloneDemand}
		// The second listing lets simultaneous clones count each other.
		if err := errors.Join(s.options.Store.Put(ctx, demand.GetKey(s.clone.Repository.Name), objstore.NewBody(nil)), s.listFiles(ctx)); err != nil {
			return time.Time{}, err
		}
	}
	if claims := s.files[keys.CloneClaim]; len(claims) > 0 {
		return claims[len(claims)-1].ModifiedAt, nil
	}
	if len(s.files[keys.CloneDemand]) < minDemandCount {
		return time.Time{}, nil
	}
	isClaimed, err := s.claimWrite(ctx, now, nonce[:])
	if isClaimed {
		s.startWrite(s.clone)
	}
	return now, err
}

// claimWrite reports whether this search is the one that writes a pack in the current demandPeriod.
func (s *packSearch) claimWrite(ctx context.Context, now time.Time, nonce []byte) (bool, error) {
	claim := keys.CloneFile{ExpiresAt: now.Truncate(demandPeriod).Add(demandPeriod + maxWaitTime), ID: "0", Scope: s.clone.getName(), Type: keys.CloneClaim}
	return objstore.CreateOrCompare(ctx, s.options.Store, claim.GetKey(s.clone.Repository.Name), nonce)
}
