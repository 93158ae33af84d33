package admin

import "github.com/epochlog/epochlog/internal/hint"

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
