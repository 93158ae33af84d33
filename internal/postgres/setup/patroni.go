package setup

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"regexp"
	"strconv"
	"strings"

	"go.yaml.in/yaml/v3"

	"github.com/epochlog/epochlog/internal/postgres/restore"
)

const (
	// patroniHeader is in the first lines of each postgresql.conf that Patroni writes.
	patroniHeader = "It will be overwritten by Patroni!"
	// minFailoverLag admits any replica, since one that lags gets the rest from the log.
	minFailoverLag = 1 << 40
	// maxRetrieveMilliseconds bounds how long a replica waits between two reads of the log, while a fence waits for it.
	maxRetrieveMilliseconds = 1000
)

var logFlagPattern = regexp.MustCompile(`--log[= ]+['"]?([\w.-]+)`)

// patroniConfiguration holds the dynamic configuration, of which Patroni keeps a copy in the data directory, and the local one.
type patroniConfiguration struct {
	Slots           map[string]any `json:"slots" yaml:"-"`
	SynchronousMode any            `json:"synchronous_mode" yaml:"-"`
	MaxFailoverLag  any            `json:"maximum_lag_on_failover" yaml:"-"`
	PostgreSQL      struct {
		UsesRewind any    `json:"use_pg_rewind" yaml:"use_pg_rewind"`
		PrePromote string `json:"pre_promote" yaml:"pre_promote"`
		Recovery   struct {
			RestoreCommand string `json:"restore_command" yaml:"restore_command"`
		} `json:"recovery_conf" yaml:"recovery_conf"`
	} `json:"postgresql" yaml:"postgresql"`
}

// parsePatroni recognizes Patroni by both of its files in the data directory, or by Options.PatroniFile.
func (s *state) parsePatroni() error {
	if s.options.PatroniFile == nil && (s.PatroniSettings == "" || !strings.Contains(s.ConfigurationHeader, patroniHeader)) {
		return nil
	}
	s.patroni = new(patroniConfiguration)
	if err := json.Unmarshal([]byte(cmp.Or(s.PatroniSettings, "{}")), s.patroni); err != nil {
		return fmt.Errorf("patroni.dynamic.json: %w", err)
	}
	if yaml.Unmarshal(s.options.PatroniFile, s.patroni) != nil { // Its errors can quote a password.
		return errors.New("--patroni-config is not a YAML configuration of Patroni")
	}
	return nil
}

// isEnabled takes any of Patroni's spellings of a switch. synchronous_mode may also be "quorum".
func isEnabled(value any) bool {
	switch strings.ToLower(fmt.Sprint(value)) {
	case "true", "on", "yes", "1", "quorum":
		return true
	default:
		return false
	}
}

func newPatroniFinding(problem, key, value string) *Finding {
	return &Finding{Problem: problem, Advice: "Run:", Lines: []string{"patronictl edit-config --force --set " + quoteShellWord(key+"="+value)}}
}

func checkPatroniSlot(s *state) *Finding {
	slot := s.options.Database.Slot
	if _, isListed := s.patroni.Slots[slot]; isListed {
		return nil
	}
	return newPatroniFinding(fmt.Sprintf("Patroni's slots lack %s, so it drops that slot whenever the receiver moves", slot),
		"slots."+slot+".type", "physical")
}

func checkPatroniSynchronousMode(s *state) *Finding {
	if !isEnabled(s.patroni.SynchronousMode) {
		return nil
	}
	return newPatroniFinding("Patroni's synchronous_mode is on, so it manages synchronous_standby_names itself", "synchronous_mode", "false")
}

func checkPatroniLagLimit(s *state) *Finding {
	if limit, _ := strconv.ParseFloat(fmt.Sprint(s.patroni.MaxFailoverLag), 64); limit >= minFailoverLag {
		return nil
	}
	return newPatroniFinding("Patroni's maximum_lag_on_failover excludes a replica that lags, which could get the rest from the log",
		"maximum_lag_on_failover", strconv.Itoa(minFailoverLag))
}

func checkPatroniRewind(s *state) *Finding {
	if isEnabled(s.patroni.PostgreSQL.UsesRewind) {
		return nil
	}
	return newPatroniFinding("Patroni's use_pg_rewind is off, so a fenced primary cannot rejoin", "postgresql.use_pg_rewind", "true")
}

func checkRetrieveInterval(s *state) *Finding {
	const name = "wal_retrieve_retry_interval"
	if s.getInteger(name) <= maxRetrieveMilliseconds {
		return nil
	}
	return s.newSettingFinding(name, "200ms", fmt.Sprintf("%s is %dms, which delays each promotion", name, s.getInteger(name)))
}

func checkPatroniFence(s *state) *Finding {
	expected := fmt.Sprintf("epochlog postgres fence%s --context /etc/epochlog/receiver/context.toml --dsn %s",
		s.formatLogFlag(), quoteShellWord(fmt.Sprintf("host=localhost port=%s user=%s", s.getValue("port"), s.options.Database.User)))
	return s.checkPatroniCommand("pre_promote", s.patroni.PostgreSQL.PrePromote, "", "postgres fence",
		"postgresql:", "  pre_promote: "+strconv.Quote(expected))
}

func checkPatroniRestoreCommand(s *state) *Finding {
	expected := restore.RestoreCommandPrefix + "epochlog postgres restore-wal" + s.formatLogFlag() +
		" --context /etc/epochlog/restore/context.toml %f %p"
	return s.checkPatroniCommand("restore_command", s.patroni.PostgreSQL.Recovery.RestoreCommand,
		restore.RestoreCommandPrefix, "postgres restore-wal",
		"postgresql:", "  recovery_conf:", "    restore_command: "+strconv.Quote(expected))
}

// checkPatroniCommand requires that actual starts with prefix, and runs subcommand for this log. lines is a correct setting.
func (s *state) checkPatroniCommand(key, actual, prefix, subcommand string, lines ...string) *Finding {
	logName := "default"
	if match := logFlagPattern.FindStringSubmatch(actual); match != nil {
		logName = match[1]
	}
	if strings.HasPrefix(actual, prefix) && strings.Contains(actual, subcommand) && logName == s.options.Admin.GetLogName() {
		return nil
	}
	finding := &Finding{
		Problem: fmt.Sprintf("Patroni's %s does not run `%s` for the log %s as shown", key, subcommand, s.options.Admin.GetLogName()),
		Advice:  "On each host, put this in Patroni's configuration file, and reload Patroni:", Lines: lines,
	}
	if s.options.PatroniFile == nil && actual == "" {
		finding.Problem = fmt.Sprintf("Patroni's %s cannot be checked without --patroni-config", key)
	}
	return finding
}
