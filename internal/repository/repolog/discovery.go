package repolog

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/process/ctxtime"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

const (
	// The time between two listings, which overlap, is such that each finds about
	// uploadsPerListing new uploads. That bounds their cost per push.
	uploadsPerListing             = 1
	minListingInterval roundTrips = 0.33
	maxListingInterval roundTrips = 1.8
	// maxConcurrentListings bounds the requests to a store that has stopped answering.
	maxConcurrentListings = 4
)

func (c *combiner) pollUploads(ctx context.Context) {
	client := c.log.client
	permits := make(chan struct{}, maxConcurrentListings)
	for round := uint64(0); ctx.Err() == nil; round++ {
		permits <- struct{}{}
		queries, isPacing := []objstore.ListQuery{c.log.newWindowQuery()}, c.isPacing()
		if isPacing {
			queries = c.log.planPacedListings(round)
		}
		client.startTask(func(context.Context) { c.discoverUploads(ctx, queries, func() { <-permits }) })
		ctxtime.Sleep(ctx, client.toDuration(c.getListingInterval(isPacing)))
	}
}

// discoverUploads runs queries at once, calls onListed, and waits for the manifests of the new uploads.
func (c *combiner) discoverUploads(ctx context.Context, queries []objstore.ListQuery, onListed func()) {
	var listings, reads sync.WaitGroup
	defer c.trackListing()()
	for _, query := range queries {
		listings.Go(func() {
			// After a failed listing the next one, or a takeover, finds the uploads.
			listed, _ := c.log.listUploads(ctx, query)
			c.startManifestReads(ctx, &reads, c.log.selectCandidates(listed))
		})
	}
	listings.Wait()
	onListed()
	reads.Wait()
}

// trackListing counts a listing as pending until the caller calls end.
func (c *combiner) trackListing() (end func()) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	start := time.Now()
	c.pendingSince = append(c.pendingSince, start)
	return func() {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		index := slices.Index(c.pendingSince, start)
		c.pendingSince = slices.Delete(c.pendingSince, index, index+1)
	}
}

// getListingLag returns the age of the oldest pending listing, or 0.
func (c *combiner) getListingLag() roundTrips {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if len(c.pendingSince) == 0 {
		return 0
	}
	return c.log.client.getAge(c.pendingSince[0])
}

// getListingInterval updates the estimate of the arrival rate and returns the time until the next listing.
func (c *combiner) getListingInterval(isPacing bool) roundTrips {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.arrivalRate += (float64(c.arrivalCount)/float64(c.listingInterval) - c.arrivalRate) / 4
	c.arrivalCount = 0
	c.listingInterval = min(max(roundTrips(uploadsPerListing/c.arrivalRate), minListingInterval), maxListingInterval)
	if isPacing {
		c.listingInterval = pacedSlotInterval / 2
	}
	return c.listingInterval
}

// startManifestReads reads the manifests of the candidates that are new and not this Log's own, and counts those tasks in reads.
func (c *combiner) startManifestReads(ctx context.Context, reads *sync.WaitGroup, candidates []listedUpload) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, candidate := range candidates {
		if _, isRequested := c.requested[candidate.ticket.ID]; !isRequested && !c.log.isAnnounced(candidate.ticket.ID) {
			c.requested[candidate.ticket.ID] = candidate.ticket.Expiry
			c.arrivalCount++
			reads.Add(1)
			c.log.client.startTask(func(context.Context) {
				defer reads.Done()
				c.loadManifest(ctx, candidate)
			})
		}
	}
}

func (c *combiner) loadManifest(ctx context.Context, candidate listedUpload) {
	readSize := int64(suffixReadSize)
	if c.isPacing() {
		readSize = pacedSuffixReadSize
	}
	proposal, err := c.log.client.readProposal(ctx, candidate, readSize)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	switch {
	case err == nil:
		c.ready = append(c.ready, proposal)
		select {
		case c.arrived <- struct{}{}:
		default:
		}
	case errors.Is(err, repostate.ErrDamaged) || errors.Is(err, repostate.ErrUnknownVersion):
		c.log.client.options.Logger.WarnContext(ctx, "skipping unreadable upload", "error", err)
	default:
		delete(c.requested, candidate.ticket.ID)
	}
}
