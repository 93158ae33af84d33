package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/epochlog/epochlog/internal/lab/knownbug"
)

// startNamedLogs returns once each of logCount new logs is writable.
func (c *scenario) startNamedLogs(logCount int, replicas string) (logs []*scenario) {
	for index := range logCount {
		logs = append(logs, c.createNamedLog(fmt.Sprint("log", index), replicas))
	}
	for _, log := range logs {
		log.waitForWrites()
	}
	return logs
}

func TestOverloadOfManyLogsDoesNotStopAQuietLog(t *testing.T) {
	const logCount = 8
	runScenario(t, func(p *parameters) { configureOverload(p); p.appendInterval = 500 * time.Millisecond }, func(c *scenario) {
		logs := c.startNamedLogs(logCount, "site0=3")
		capacityLimits["all disks"](c, overloadCapacity)
		since := c.now
		var loads []*heavyLoad
		for _, log := range logs {
			loads = append(loads, log.startHeavyLoad(1, 3*overloadCapacity/logCount))
		}
		c.runFor(6 * time.Second)
		var err error
		if worst := c.measureWorstLightWait(since); worst > maxLightWait {
			err = fmt.Errorf("a light append took %v, expected at most %v", worst, maxLightWait)
		}
		knownbug.ExpectFailure(t, "The overload of many logs can stop a quiet one", "a light append took", err)
		for _, load := range loads {
			load.isStopped = true
		}
		for index, log := range logs {
			log.finishHeavyLoad(loads[index])
		}
	})
}
