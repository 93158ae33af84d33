package experiment

import (
	"strings"
	"testing"

	"github.com/epochlog/epochlog/internal/lab/devcluster"
)

func TestDemoLoadIsScaledToTheScarcestResource(t *testing.T) {
	for expected, shrink := range map[string]func(*Machine){
		"":                    func(*Machine) {},
		"cores":               func(m *Machine) { m.Cores = 2 },
		"disk bandwidth":      func(m *Machine) { m.Cores, m.DiskBytesPerSecond = 8, 100<<20 },
		"free disk space":     func(m *Machine) { m.FreeBytes = 1 << 30 },
		"limit on open files": func(m *Machine) { m.MaxDescriptors = 1024 },
	} {
		machine := Machine{Cores: 32, DiskBytesPerSecond: 1 << 30, FreeBytes: 100 << 30, MaxDescriptors: 20000}
		shrink(&machine)
		rate, connections, actual := machine.ScaleDemoLoad()
		if actual != expected || (rate == FullRate) != (expected == "") || connections < 1 || uint64(connections) > machine.MaxDescriptors/2 {
			t.Errorf("%+v gives %d records/s from %d connections, limited by %q, expected %q", machine, rate, connections, actual, expected)
		}
	}
}

func TestSoakReportsGrowthOfEachResource(t *testing.T) {
	for expected, leak := range map[string]devcluster.Usage{
		"": {}, "resident bytes": {ResidentBytes: 2 << 20}, "descriptors": {DescriptorCount: 1}, "disk bytes": {DiskBytes: 8 << 20},
	} {
		var report SoakReport
		for index := range 52 {
			report.Samples = append(report.Samples, SoakSample{Usage: map[string]devcluster.Usage{"east-1": {
				ResidentBytes:   int64(50+index%5)<<20 + int64(index)*leak.ResidentBytes,
				DescriptorCount: 12 + index*leak.DescriptorCount,
				DiskBytes:       256<<20 + int64(index)*leak.DiskBytes,
			}}})
		}
		if err := report.findGrowth(1 << 20); (err == nil) != (expected == "") || err != nil && !strings.Contains(err.Error(), expected) {
			t.Errorf("a leak of %+v gives %v, expected growth of %q", leak, err, expected)
		}
	}
}
