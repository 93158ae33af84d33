package cli

import (
	"cmp"
	"errors"
	"os"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/epochlog/epochlog/internal/hint"
	"github.com/epochlog/epochlog/internal/operations/admin"
	"github.com/epochlog/epochlog/internal/protocol/topology"
)

const (
	logFlag     = "log"
	logVariable = "EPOCHLOG_LOG"
	ifLogIDFlag = "if-log-id"
)

// patternCommands act on every log that --log matches.
var patternCommands = []string{
	"check", "verify", "switchover", "policy show", "policy set", "log list", "access grant", "access revoke", "access list",
	"postgres backup create", "failover",
}

func getCommandName(command *cobra.Command) string {
	return strings.TrimPrefix(command.CommandPath(), command.Root().Name()+" ")
}

// concernsLog reports whether --log and logVariable select what command acts on.
func concernsLog(command *cobra.Command) bool {
	name := getCommandName(command)
	return hint.ConcernsLog(name) || name == "inspect"
}

// addLogFlags gives every command the flag --log. One that concerns the cluster has it only to refuse it with a reason.
func addLogFlags(command *cobra.Command) {
	for _, child := range command.Commands() {
		addLogFlags(child)
	}
	run := command.RunE
	if run == nil {
		return
	}
	switch takesPattern := slices.Contains(patternCommands, getCommandName(command)); {
	case command.Flags().Lookup(logFlag) != nil: // The command gives it a meaning of its own.
	case takesPattern && !concernsLog(command):
		command.Flags().String(logFlag, "", "only the logs that this `pattern` matches, such as 'lab-*'")
	case takesPattern:
		command.Flags().String(logFlag, "", "`name` of the log, or a pattern such as 'lab-*' (default $"+logVariable+", else default)")
	default:
		command.Flags().String(logFlag, "", "`name` of the log (default $"+logVariable+", else default)")
		command.Flags().Lookup(logFlag).Hidden = !concernsLog(command)
	}
	if flag := command.Flags().Lookup(ifLogIDFlag); flag != nil {
		flag.Hidden = !concernsLog(command) && !slices.Contains([]string{"log delete", "log place", "standby remove"}, getCommandName(command))
	}
	command.RunE = func(command *cobra.Command, arguments []string) error {
		if err := checkLogFlag(command); err != nil {
			return command.FlagErrorFunc()(command, err) // A restore_command must not fail with a status that ends the recovery.
		}
		return explainLogError(run(command, arguments), getHintLogName(command))
	}
}

// getLogName returns the log that a command acts on, or its pattern. It is empty if none is named, which means `default`.
func getLogName(command *cobra.Command) string {
	if name, _ := command.Flags().GetString(logFlag); name != "" || !concernsLog(command) {
		return name
	}
	return os.Getenv(logVariable)
}

// getHintLogName returns the --log of the commands that command suggests.
func getHintLogName(command *cobra.Command) string {
	return cmp.Or(getLogName(command), getDefaultHintLogName())
}

// getDefaultHintLogName names `default` if a suggested command would otherwise act on the log of logVariable.
func getDefaultHintLogName() string {
	if os.Getenv(logVariable) == "" {
		return ""
	}
	return topology.DefaultLogName
}

// isDefaultLog reports whether a result of getLogName means `default`.
func isDefaultLog(name string) bool { return name == "" || name == topology.DefaultLogName }

func isLogPattern(name string) bool { return strings.ContainsAny(name, `*?[\`) }

func checkLogFlag(command *cobra.Command) error {
	name, source := getLogName(command), "--log"
	isExplicit := command.Flags().Changed(logFlag)
	if !isExplicit {
		source = logVariable
	}
	var err error
	switch commandName := getCommandName(command); {
	case isExplicit && command.Flags().Lookup(logFlag).Hidden && strings.HasPrefix(commandName, "log "):
		return newUsageError("'%s' takes the names of logs as arguments, not as --log", commandName)
	case isExplicit && command.Flags().Lookup(logFlag).Hidden:
		return newUsageError("'%s' concerns the whole cluster, so it takes no --log", commandName)
	case name == "" && !isExplicit:
	case !isLogPattern(name):
		err = topology.ValidateLogName(name)
	case slices.Contains(patternCommands, commandName):
		err = topology.ValidateLogPattern(name)
	default:
		return newUsageError("%s is the pattern %q, but '%s' acts on one log", source, name, commandName)
	}
	if err != nil {
		return newUsageError("%s: %w", source, err)
	}
	return nil
}

// hintedError is an error whose hints name a log.
type hintedError struct {
	error
	logName string
}

func (e hintedError) Error() string { return hint.AddLogFlag(e.error.Error(), e.logName) }
func (e hintedError) Unwrap() error { return e.error }

// explainLogError adds --log to the hints of err, which may be nil, and makes an unknown log a refusal.
func explainLogError(err error, logName string) error {
	if admin.IsUnknownLog(err) && !errors.Is(err, admin.ErrUnknown) && getExitStatus(err, exitError) <= exitUnknown {
		err = withExitStatus(exitRefused, err)
	}
	if err == nil || isLogPattern(logName) {
		return err
	}
	return hintedError{err, logName}
}
