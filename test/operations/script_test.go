package operations

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"testing"

	"github.com/rogpeppe/go-internal/testscript"

	"github.com/epochlog/epochlog/internal/lab/clustertest"
)

// TestScripts gives each cluster a stopped spare node east-2 and a stopped spare
// witness witness-4.
func TestScripts(t *testing.T) {
	t.Parallel()
	clustertest.RunScripts(t, func(t *testing.T, cluster *clustertest.Cluster) ([]string, map[string]clustertest.ScriptCommand) {
		provisionHost(cluster, "east-2", "east", false)
		provisionHost(cluster, "witness-4", "west", true)
		return []string{
			"NODE_ADDRESS=" + cluster.FindProcess("east-2").Address,
			"WITNESS_ADDRESS=" + cluster.FindProcess("witness-4").Address,
		}, listScriptCommands(t, cluster)
	})
}

func listScriptCommands(t *testing.T, cluster *clustertest.Cluster) map[string]clustertest.ScriptCommand {
	adapt := func(action func(...string) error) clustertest.ScriptCommand {
		return func(script *testscript.TestScript, _ bool, names []string) { script.Check(action(names...)) }
	}
	return map[string]clustertest.ScriptCommand{
		"kill-process":   adapt(cluster.Kill),
		"start-process":  adapt(cluster.Start),
		"pause-process":  adapt(cluster.Pause),
		"resume-process": adapt(cluster.Resume),
		"await-healthy":  func(*testscript.TestScript, bool, []string) { cluster.AwaitHealthy(); awaitReplication(cluster) },
		// await-output PATTERN ARGUMENT... repeats an epochlog command until its stdout matches.
		"await-output": func(_ *testscript.TestScript, _ bool, arguments []string) {
			pattern := regexp.MustCompile("(?m)" + arguments[0])
			clustertest.WaitUntil(t, func() error {
				if result := cluster.Run("", arguments[1:]...); !pattern.MatchString(result.Stdout) {
					return fmt.Errorf("expected output that matches %s, actual %s", pattern, result)
				}
				return nil
			})
		},
		// corrupt-record NODE TEXT flips a bit of the stored record that contains TEXT.
		"corrupt-record": func(script *testscript.TestScript, _ bool, arguments []string) {
			script.Check(corruptRecord(cluster.GetDataDirectory(arguments[0]), arguments[1]))
		},
	}
}

func corruptRecord(dataDirectory, text string) error {
	errDone := errors.New("done")
	err := filepath.WalkDir(dataDirectory, func(path string, entry os.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		content, _ := os.ReadFile(path) // A spare file may be renamed meanwhile.
		index := bytes.Index(content, []byte(text))
		if index < 0 {
			return nil
		}
		file, err := os.OpenFile(path, os.O_WRONLY, 0)
		if err != nil {
			return err
		}
		_, err = file.WriteAt([]byte{text[0] ^ 1}, int64(index))
		if err := errors.Join(err, file.Sync(), file.Close()); err != nil {
			return err
		}
		return errDone
	})
	if errors.Is(err, errDone) {
		return nil
	}
	return errors.Join(err, fmt.Errorf("no file in %s contains %q", dataDirectory, text))
}
