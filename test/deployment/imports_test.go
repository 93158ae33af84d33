package deployment

import (
	"os/exec"
	"slices"
	"strings"
	"testing"
)

func TestClientImportsNoServerPackage(t *testing.T) {
	const module = "github.com/epochlog/epochlog/"
	permitted := []string{
		"client", "internal/config", "internal/ids", "internal/pki", "internal/producer", "internal/record",
		"internal/topology", "internal/transport", "internal/units", "internal/wire",
	}
	output, err := exec.Command("go", "list", "-deps", module+"client").Output()
	if err != nil || !strings.Contains(string(output), module+"internal/wire") {
		t.Fatalf("go list printed %q, %v", output, err)
	}
	for path := range strings.FieldsSeq(string(output)) {
		name, isOwn := strings.CutPrefix(path, module)
		if isOwn && !slices.Contains(permitted, name) || strings.Contains(path, "raft") || strings.Contains(path, "prometheus") || strings.Contains(path, "cobra") {
			t.Errorf("package client imports %s", path)
		}
	}
}
