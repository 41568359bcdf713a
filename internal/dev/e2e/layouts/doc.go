// Package layouts compares fetches and API reads with C git while a random schedule moves a repository through
// every state of its object layout: uploads, segments, snapshots, clone packs, and paused or killed maintenance.
package layouts
