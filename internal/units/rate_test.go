package units

import "testing"

func TestRateAcceptsBytesAndBits(t *testing.T) {
	for text, expected := range map[string]Rate{"10MB/s": 10e6, "1 MiB": 1 << 20, "100mbit": 12.5e6, "1Gbps": 125e6, "8 Mbit/s": 1e6} {
		var actual Rate
		if err := actual.Set(text); err != nil || actual != expected {
			t.Errorf("%q is %d with error %v, expected %d", text, actual, err, expected)
		}
	}
	if err := new(Rate).Set("fast"); err == nil {
		t.Error("expected an error for a rate without a number")
	}
}
