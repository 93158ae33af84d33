package receiver

import (
	"strings"
	"testing"

	"github.com/epochlog/epochlog/internal/lab/require"
	"github.com/epochlog/epochlog/internal/protocol/topology"
)

// Servers have these names in their settings, so they must never change.
func TestDefaultNameIsStable(t *testing.T) {
	for logName, expected := range map[string]string{
		"": "epochlog", "default": "epochlog", "orders": "epochlog_orders", "lab-1": "epochlog_lab_1", "lab.1": "epochlog_lab_1_ed0ea256",
	} {
		require.Equal(t, "the name for "+logName, GetDefaultName(logName), expected)
	}
}

func TestDefaultNamesOfSimilarLogsDiffer(t *testing.T) {
	prefix, logsByName := strings.Repeat("x", 62), make(map[string]string)
	for _, logName := range []string{"default", "a-b", "a_b", "a.b", "a--b", prefix + "1", prefix + "2"} {
		name := GetDefaultName(logName)
		require.NoError(t, topology.ValidateSlot(name))
		if other, isTaken := logsByName[name]; isTaken {
			t.Errorf("logs %s and %s both have the name %s", other, logName, name)
		}
		logsByName[name] = logName
	}
}
