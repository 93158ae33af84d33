package cli

import (
	"bufio"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"strings"

	"github.com/spf13/cobra"
	"golang.org/x/term"
)

const (
	contextFlag = "context"
	jsonFlag    = "json"
	yesFlag     = "yes"
)

// addJSONFlag adds --json, which printReport and isJSONRequested read.
func addJSONFlag(command *cobra.Command) {
	command.Flags().Bool(jsonFlag, false, "print JSON")
}

func isJSONRequested(command *cobra.Command) bool {
	requested, _ := command.Flags().GetBool(jsonFlag)
	return requested
}

// printReport writes report to stdout: as JSON with --json, else with writeText.
// Write errors are reported here, so writeText can ignore them.
func printReport(command *cobra.Command, report any, writeText func(io.Writer)) error {
	if isJSONRequested(command) {
		return printJSON(command, report)
	}
	output := bufio.NewWriter(command.OutOrStdout())
	writeText(output)
	return output.Flush()
}

// printJSON writes value to stdout as indented JSON.
func printJSON(command *cobra.Command, value any) error {
	encoder := json.NewEncoder(command.OutOrStdout())
	encoder.SetIndent("", "  ")
	encoder.SetEscapeHTML(false)
	return encoder.Encode(value)
}

// printProgress writes one line to stderr.
func printProgress(command *cobra.Command, format string, values ...any) {
	fmt.Fprintf(command.ErrOrStderr(), format+"\n", values...)
}

// addYesFlag adds --yes, which confirmAction reads.
func addYesFlag(command *cobra.Command) {
	command.Flags().BoolP(yesFlag, "y", false, "do not ask for confirmation")
}

// confirmAction asks question on stderr unless --yes is set. Any answer but
// "y" or "yes", including the end of stdin, is an error with exitRefused.
func confirmAction(command *cobra.Command, question string) error {
	if confirmed, _ := command.Flags().GetBool(yesFlag); confirmed {
		return nil
	}
	fmt.Fprintf(command.ErrOrStderr(), "%s [y/N] ", question)
	answers := make(chan string, 1)
	go func() { // a read of stdin cannot be cancelled
		line, _ := bufio.NewReader(command.InOrStdin()).ReadString('\n')
		answers <- strings.ToLower(strings.TrimSpace(line))
	}()
	select {
	case answer := <-answers:
		if answer == "y" || answer == "yes" {
			return nil
		}
	case <-command.Context().Done():
	}
	return withExitStatus(exitRefused, errors.New("not confirmed, so nothing was changed; pass --yes to skip the question"))
}

// isTerminal reports whether a standard stream is attached to a terminal.
func isTerminal(stream any) bool {
	file, isFile := stream.(*os.File)
	return isFile && term.IsTerminal(int(file.Fd()))
}
