//go:build !race

package replay

// HasRandomScheduler is true under the race detector, where no seed replays.
const HasRandomScheduler = false
