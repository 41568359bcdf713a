package objstore_test

import (
	"testing"

	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/objstore/storetest"
)

func TestMemoryConformance(t *testing.T) {
	storetest.RunConformance(t, func(*testing.T) objstore.Store { return objstore.NewMemory() })
}
