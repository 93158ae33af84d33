package history

import (
	"testing"
	"time"

	"github.com/epochlog/epochlog/internal/protocol/ids"
)

func TestAgeIndexIsSmallAndNeverOverestimates(t *testing.T) {
	const sampleCount = 100_000
	var index ageIndex
	now := time.Unix(0, 0)
	for position := range ids.Position(sampleCount) { // One position a second.
		now = now.Add(time.Second)
		index.insert(ageSample{position: position + 1, savedBy: now})
		index.compact(now)
	}
	if len(index) > 500 {
		t.Errorf("the index has %d samples", len(index))
	}
	index = decodeAges(now, index.encode(now))
	for age := 1; age < sampleCount/2; age += 97 {
		actualAge := sampleCount - int(index.findLimit(now.Add(-time.Duration(age)*time.Second)))
		if actualAge < age || actualAge > age+age/agePrecision+1 {
			t.Fatalf("a window of %d s keeps %d s", age, actualAge)
		}
	}
}
