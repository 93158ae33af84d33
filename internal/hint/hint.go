// Package hint makes the commands that a message suggests act on the log that the message is about.
//
// Messages are written for the log `default`, in code that need not know a log's name. Whatever hands one to a user calls AddLogFlag.
package hint

import (
	"regexp"
	"strings"
)

// concernsLog has the commands that act on one log of a running cluster, and their subcommands that do not.
var concernsLog = map[string]bool{
	"append": true, "read": true, "trim": true, "trust-offsets": true, "bench": true, "bench tail": true,
	"writer fence": true, "writer unfence": true,
	"consumer create": true, "consumer list": true, "consumer delete": true,
	"status": true, "check": true, "history": true, "verify": true, "dashboard": true, "switchover": true,
	"failover": true, "failover pause": false, "failover resume": false,
	"policy show": true, "policy set": true, "standby set": true, "standby resync": true,
	"archive show": true, "archive release": true,
	"postgres attach": true, "postgres detach": true, "postgres fence": true, "postgres receive": true, "postgres restore": true,
	"postgres restore-wal": true, "postgres serve": true, "postgres trim": true, "postgres wrap": true,
	"postgres backup create": true, "postgres backup list": true, "postgres backup verify": true, "postgres backup delete": true,
	"postgres backup register": true, "postgres setup": true, "postgres doctor": true,
}

// ConcernsLog reports whether command, such as "policy set", acts on one log instead of the cluster.
func ConcernsLog(command string) bool { return concernsLog[command] }

// commandPattern matches a command's name, and then its arguments: up to a quote or the end of the clause.
var commandPattern = regexp.MustCompile("\\bepochlog ([a-z][a-z-]*)( backup [a-z]+| [a-z][a-z-]*)?([^`';\n]*)")

// clusterKeyPattern matches the arguments of "standby set" and "policy set" that concern all logs, and refuse --log.
var clusterKeyPattern = regexp.MustCompile(`^ (\S+ sync_eligible|failure_timeout) `)

// AddLogFlag inserts --log into each command in text that concerns a log and names none. An empty logName changes nothing.
func AddLogFlag(text, logName string) string {
	if logName == "" || !strings.Contains(text, "epochlog ") {
		return text
	}
	return commandPattern.ReplaceAllStringFunc(text, func(match string) string {
		groups := commandPattern.FindStringSubmatch(match)
		command, arguments := groups[1], groups[2]+groups[3]
		if _, isSubcommand := concernsLog[command+groups[2]]; isSubcommand {
			command, arguments = command+groups[2], groups[3]
		}
		if !concernsLog[command] || strings.Contains(arguments, " --log ") || clusterKeyPattern.MatchString(arguments) {
			return match
		}
		return "epochlog " + command + " --log " + logName + arguments
	})
}
