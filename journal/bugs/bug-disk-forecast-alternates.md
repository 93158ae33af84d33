# `disk_filling` alternated with OK

**Found by:** a model tester of the operator's tools.

**Symptom:** Under an uneven load, one `check` gave a disk a few hours and the next was OK.

**Cause:** The forecast of up to a day used the write rate of the last 500 ms.

**Fix:** It uses the average of the last 5 to 10 minutes. In a term's first minute it still uses the current rate, so that a failover does not clear the warning.

**Cost:** The forecast takes up to 10 minutes to follow a lasting change of the load in full.

**Test:** `TestDiskForecastIgnoresBurstsAndPauses` and `TestAverageRateIsSteadyUnderBurstsAndForgetsThem`.
