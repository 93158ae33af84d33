package admin

import (
	"fmt"

	"github.com/epochlog/epochlog/internal/hint"
	"github.com/epochlog/epochlog/internal/protocol/topology"
)

// suggestReplica returns the command that gives a log another replica in site. A new node gets none unless the placement needs it.
func suggestReplica(configuration *topology.View, site string) string {
	if configuration.GetPlacement().IsAll {
		return fmt.Sprintf("epochlog standby add NAME --site %s --address HOST:PORT", site)
	}
	return fmt.Sprintf("epochlog log place %s --replicas SITE=COUNT,...", configuration.Name)
}

func addLogFlags(logName string, texts ...*string) {
	for _, text := range texts {
		*text = hint.AddLogFlag(*text, logName)
	}
}

func addLogFlagsToFindings(logName string, findings []Finding) {
	for index := range findings {
		addLogFlags(logName, &findings[index].Message, &findings[index].Command)
	}
}

// addLogFlags makes the hints of the status, and of the reports that derive from it, name the log.
func (s *Status) addLogFlags(logName string) *Status {
	s.hintLogName = logName
	addLogFlags(logName, &s.Reason)
	addLogFlagsToFindings(logName, s.Findings)
	for index := range s.Members {
		addLogFlags(logName, &s.Members[index].Detail, &s.Members[index].RejoinObstacle)
	}
	for index := range s.Witnesses {
		addLogFlags(logName, &s.Witnesses[index].Detail)
	}
	return s
}

func (o *Outcome) addLogFlags(logName string) *Outcome {
	for _, texts := range [][]string{o.Notes, o.Risks} {
		for index := range texts {
			addLogFlags(logName, &texts[index])
		}
	}
	return o
}
