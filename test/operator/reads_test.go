package operator

import (
	"fmt"
	"math/rand/v2"
	"strconv"
	"strings"

	"github.com/epochlog/epochlog/internal/lab/clustertest"
	"github.com/epochlog/epochlog/internal/protocol/ids"
)

// readRequest is a read of count records. A negative first means that of the log, or of the archive.
type readRequest struct {
	// node is empty for the primary.
	node            string
	first, count    int
	includesArchive bool
}

// promisedRecords is what the ledger requires at one moment. A read is judged by what it required both before and after.
type promisedRecords struct {
	all, policy offsetSet
	// archived omits what has yet to be uploaded.
	archived offsetSet
	// policyPromise tells whether the policy's window was replaced meanwhile.
	policyPromise *promise
}

func (c *cluster) listPromised() *promisedRecords {
	l := c.ledger
	return &promisedRecords{l.listRequired(l.listPromises()...), l.listRequired(l.policy), l.listRequired(l.archive).Intersect(c.takeInventory(nil).archived), l.policy}
}

type finishedRead struct {
	readRequest
	description string
	result      clustertest.Result
	// savedEnd and promised are from before its start.
	savedEnd int
	promised *promisedRecords
}

func (c *cluster) drawRead(random *rand.Rand) readRequest {
	request := readRequest{first: random.IntN(c.ledger.getSavedEnd() + 1), count: 1 + random.IntN(600)}
	if random.IntN(4) == 0 {
		request.first, request.includesArchive = -1, random.IntN(2) == 0
	}
	if processes := c.ListProcesses(); random.IntN(3) > 0 {
		if process := processes[random.IntN(len(processes))]; !process.IsWitness {
			request.node = process.Name
		}
	}
	return request
}

func (c *cluster) read(request readRequest) finishedRead {
	arguments := []string{"read", "--count", strconv.Itoa(request.count), "--timeout", "500ms"}
	if request.first >= 0 {
		arguments = append(arguments, "--from", strconv.Itoa(request.first))
	} else if request.includesArchive {
		arguments = append(arguments, "--include-archive")
	}
	if request.node != "" {
		arguments = append(arguments, "--node", request.node)
	}
	read := finishedRead{
		readRequest: request, description: fmt.Sprintf("%s, begun at %s", strings.Join(arguments, " "), formatNow()),
		savedEnd: c.ledger.getSavedEnd(), promised: c.promised.Load(),
	}
	read.result = c.Run("", arguments...)
	return read
}

// expectRightAnswer accepts any error but a false "released".
func (c *cluster) expectRightAnswer(request readRequest) finishedRead {
	read := c.read(request)
	c.checkRead(read, c.listPromised())
	return read
}

func (c *cluster) checkFinishedReads() {
	count, promised := len(c.finishedReads), c.listPromised()
	for range count {
		c.checkRead(<-c.finishedReads, promised)
	}
	c.promised.Store(promised)
}

func (c *cluster) checkRead(read finishedRead, promised *promisedRecords) {
	output := read.result.Stdout
	first, count := read.first, strings.Count(output, "\n")
	if first < 0 && count > 0 {
		first, _ = strconv.Atoi(output[:min(offsetDigits, len(output))])
	} else if first < 0 {
		first = read.savedEnd
	}
	if c.countCheck("read"); output != formatRecords(first, first+count) {
		c.reportViolation("read", "%s: its %d records are not those from offset %d on", read.description, count, first)
	}
	if read.first >= 0 && strings.Contains(read.result.Stderr, "released") {
		c.countCheck("released")
		// Only a member whose own window outlasts a trim serves the trimmed records.
		trimmed := newOffsetSet(0, c.ledger.trimOffset).Subtract(c.ledger.listRequired(c.ledger.archive, c.ledger.own[read.node]))
		if _, isRequired := promised.all.Intersect(read.promised.all).Subtract(trimmed).FindOffset(ids.Offset(first + count)); isRequired {
			c.reportViolation("released", "%s: a window covers offset %d, but: %s", read.description, first+count, read.result.Stderr)
		}
	}
	if read.result.Status != 0 || read.node != "" { // A node's copy may end early.
		return
	}
	if first+count < min(first+read.count, read.savedEnd) {
		c.reportViolation("read", "%s: it ended at offset %d without an error, although %d records were saved", read.description, first+count, read.savedEnd)
	}
	var expected offsetSet
	if promised.policyPromise == read.promised.policyPromise { // A longer window takes back records that had left the shorter one.
		expected = promised.policy.Intersect(read.promised.policy)
	}
	if read.includesArchive {
		expected = expected.Union(promised.archived.Intersect(read.promised.archived))
	}
	// A read without a start may begin after a loss.
	if read.first < 0 && len(expected) > 0 && int(expected[len(expected)-1].First.Offset) < first {
		c.reportViolation("read", "%s: it began at offset %d, and silently omitted some of %s", read.description, first, formatOffsets(expected))
	}
}
