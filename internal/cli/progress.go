package cli

import (
	"fmt"
	"io"
	"os"
	"strings"
	"sync"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/term"
)

// progressLine shows the progress of a long operation on stderr. On a terminal
// it is one line that is redrawn. Elsewhere it is a line for each new stage, and
// for a bar one every few seconds, so that a log stays short.
type progressLine struct {
	output  io.Writer
	started time.Time

	mutex     sync.Mutex
	stage     string
	printedAt time.Time
}

const (
	// progressDelay keeps a quick operation silent.
	progressDelay       = 300 * time.Millisecond
	progressLogInterval = 5 * time.Second
	progressBarWidth    = 20
	eraseLine           = "\r\x1b[K"
)

func newProgressLine(output io.Writer) *progressLine {
	return &progressLine{output: output, started: time.Now()}
}

// showStage shows a stage whose progress cannot be measured.
func (p *progressLine) showStage(stage string) { p.showText(stage, stage) }

// showBar shows a stage that has done doneBytes of totalBytes.
func (p *progressLine) showBar(stage string, doneBytes, totalBytes int64, detail string) {
	fraction := min(max(float64(doneBytes)/float64(max(totalBytes, 1)), 0), 1)
	filled := int(fraction * progressBarWidth)
	bar := strings.Repeat("#", filled) + strings.Repeat(".", progressBarWidth-filled)
	p.showText(stage, fmt.Sprintf("%s [%s] %3d%%  %s", stage, bar, int(fraction*100), detail))
}

func (p *progressLine) showText(stage, text string) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	now := time.Now()
	text = sanitizeText(text)
	switch {
	case now.Sub(p.started) < progressDelay:
		return
	case isTerminal(p.output):
		// A line that wraps cannot be erased.
		if width, _, err := term.GetSize(int(p.output.(*os.File).Fd())); err == nil && width > 0 && len(text) >= width {
			text = text[:width-1]
		}
		fmt.Fprint(p.output, eraseLine, text)
	case stage != p.stage || text != stage && now.Sub(p.printedAt) >= progressLogInterval:
		fmt.Fprintln(p.output, text)
	default:
		return
	}
	p.stage, p.printedAt = stage, now
}

// finish erases the line from a terminal.
func (p *progressLine) finish() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.stage != "" && isTerminal(p.output) {
		fmt.Fprint(p.output, eraseLine)
	}
}

func newProgressLog(command *cobra.Command) func(string, ...any) {
	return func(format string, values ...any) {
		printProgress(command, "%s %s", time.Now().Format("15:04:05.000"), fmt.Sprintf(format, values...))
	}
}
