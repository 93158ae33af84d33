package receiver

import (
	"testing"

	"github.com/epochlog/epochlog/internal/lab/clustertest"
)

func TestMain(m *testing.M) { clustertest.Main(m) }
