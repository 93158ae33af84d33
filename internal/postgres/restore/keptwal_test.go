package restore

import "testing"

func TestKeepSizeNeedsFourSegments(t *testing.T) {
	for size, expected := range map[string]bool{
		"": true, "0": true, "0GB": true, "63": true, "48 MB": true, "1024kB": true, "0.05GB": true,
		"64": false, "64MB": false, "65535kB": false, " 1 GB ": false, "0.5GB": false, "1TB": false, "0x100": false,
	} {
		if actual := IsKeepSizeTooSmall(size, 16<<20); actual != expected {
			t.Errorf("IsKeepSizeTooSmall(%q) = %t, expected %t", size, actual, expected)
		}
	}
}
