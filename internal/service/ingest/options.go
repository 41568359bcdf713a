package ingest

import (
	"fmt"
	"slices"

	"github.com/veltrane/packlog/internal/repository/repostate"
)

// AllowImports returns a copy of s that accepts repostate.ImportOption. It must not serve clients.
func (s *Service) AllowImports() *Service {
	options := s.options
	options.Limits.allowsImportOption = true
	return NewService(options)
}

// CheckReservedOptions returns an error if one of options has a meaning that no client may claim.
func (l *Limits) CheckReservedOptions(options ...string) error {
	if !l.allowsImportOption && slices.Contains(options, repostate.ImportOption) {
		return fmt.Errorf("push option %q is reserved for 'packlog repo import'", repostate.ImportOption)
	}
	return nil
}
