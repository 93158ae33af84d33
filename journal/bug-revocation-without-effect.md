# A revocation was reported done and had no effect

- **Found by:** model testers of the clients and of the operator's tools; the clock and the guards by reading.
- **Symptom:** a certificate kept working after its revocation over HTTP in upper case, by the eight digits that `history` shows, or by name if the issuing clock had been ahead.
  Over HTTP, an admin could also revoke its own certificate or the primary's.
- **Cause:** only the command normalized a serial number and checked who uses it. The witness stored any text.
- **Fix:** `topology.Apply` normalizes or refuses the serial number, and validates the name. The witness refuses a prefix of a number in its history, and a certificate in use.
  Numbers that an earlier release stored as typed now take effect. A revocation by name covers each certificate that `cert list` shows whatever its time of issue,
  and the next one is stamped later than that.
- **Still open:** nothing records a certificate that an earlier release wrote elsewhere, or that a copy of the authority issued, so only its time of issue can place it before a revocation.
  No rule can do better: a certificate that was issued before the revocation by a clock 30 minutes ahead has the same fields as one that a correct clock issues after it, and the second must work.
  A margin would refuse the renewal that follows a leaked key. A renewal stamped after the margin would escape the next revocation from another host, even with correct clocks.
  A certificate could name the revocation that it follows, but neither an external authority nor a copy that cannot reach the cluster knows of it.
  Such a margin would also refuse for ever a renewal on a host that does not know of the revocation. The plan states the time up to which the revocation applies.
  `authority.TestRevocationByNameCoversACertificateThatIsNotListed` is expected to fail.
- **Test:** `witness.TestRevokedSerialIsNormalizedOrRefused`, `pki.TestSerialThatAnEarlierReleaseStoredAsTypedIsRevoked`,
  `authority.TestWitnessRefusesToRevokeACertificateInUse`, `authority.TestRevocationByNameCoversACertificateFromAClockThatWasAhead`.
