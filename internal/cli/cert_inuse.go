package cli

import (
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/epochlog/epochlog/internal/operations/admin"
)

func listCertificatesInUse(command *cobra.Command, client *admin.Client, _ []string) error {
	status, err := client.GetStatus(command.Context())
	if err != nil {
		return err
	}
	use := client.ListCertificatesInUse(command.Context(), status)
	if len(use.Certificates) == 0 {
		return fmt.Errorf("no process has listed its clients (%s)", describeFailures(use.Failures))
	} else if len(use.Failures) > 0 {
		printProgress(command, "warning: the list omits some processes, and the clients that only they have seen (%s)", describeFailures(use.Failures))
	}
	rows := [][]string{{"NAME", "ROLE", "HOST", "SERIAL", "EXPIRES", "LAST SEEN"}}
	for _, seen := range use.Certificates {
		rows = append(rows, []string{
			seen.Name, string(seen.Role), seen.Host, seen.Serial, seen.NotAfter.UTC().Format(time.DateOnly), seen.SeenAt.Format(time.RFC3339),
		})
	}
	return printReport(command, use, func(output io.Writer) { writeTable(output, rows) })
}

func describeFailures(failures map[string]string) string {
	var descriptions []string
	for _, name := range slices.Sorted(maps.Keys(failures)) {
		descriptions = append(descriptions, name+": "+failures[name])
	}
	return strings.Join(descriptions, "; ")
}
