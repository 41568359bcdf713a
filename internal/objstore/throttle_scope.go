package objstore

import (
	"strings"
	"sync"
	"time"
)

const (
	// bucketWideRepositoryCount repositories that were throttled within throttleScopePeriod indicate a quota of the whole bucket.
	bucketWideRepositoryCount = 4
	throttleScopePeriod       = 30 * time.Second
)

// throttleScope distinguishes the quota of a few repositories' own prefixes from that of the bucket. The zero value is ready to use.
type throttleScope struct {
	mutex sync.Mutex
	// recent holds the distinct repositories that were throttled last.
	recent [bucketWideRepositoryCount]struct {
		repository  string
		throttledAt time.Time
	}
}

func (s *throttleScope) addRepository(repository string) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	replacedIndex := 0
	for index, entry := range s.recent {
		if entry.repository == repository {
			replacedIndex = index
			break
		}
		if entry.throttledAt.Before(s.recent[replacedIndex].throttledAt) {
			replacedIndex = index
		}
	}
	s.recent[replacedIndex].repository, s.recent[replacedIndex].throttledAt = repository, time.Now()
}

// includesRepository reports whether the requests of repository may compete for an exhausted quota.
func (s *throttleScope) includesRepository(repository string) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	throttledCount := 0
	for _, entry := range s.recent {
		if entry.throttledAt.IsZero() || time.Since(entry.throttledAt) > throttleScopePeriod {
			continue
		}
		if entry.repository == repository {
			return true
		}
		throttledCount++
	}
	return throttledCount == bucketWideRepositoryCount
}

func (s *throttleScope) isBucketWide() bool {
	return s.includesRepository("/") // No repository has that name.
}

// getKeyRepository returns the NAMESPACE/NAME that follows the top-level directory of key, without the suffix of a shard.
func getKeyRepository(key string) string {
	_, repository, _ := strings.Cut(getRatePrefix(key), "/")
	repository, _, _ = strings.Cut(strings.TrimSuffix(repository, "/"), "~")
	return repository
}
