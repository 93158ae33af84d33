package cli

import (
	"strings"
	"testing"
)

func TestMissingArgumentIsNamed(t *testing.T) {
	var output strings.Builder
	status := Execute(t.Context(), []string{"archive", "show"}, strings.NewReader(""), &output, &output)
	if status != exitUsage || !strings.Contains(output.String(), "usage: epochlog archive show URL") {
		t.Fatalf("exit status is %d and output is %q, expected a usage error that names URL", status, output.String())
	}
}
