# A revocation was reported done and had no effect

- **Found by:** model testers of the clients and of the operator's tools; the clock and the guards by reading.
- **Symptom:** a certificate kept working after its revocation over HTTP in upper case, by the eight digits that `history` shows, or by name if the issuing clock had been ahead.
  Over HTTP, an admin could also revoke its own certificate or the primary's.
- **Cause:** only the command normalized a serial number and checked who uses it. The witness stored any text.
- **Fix:** `topology.Apply` normalizes or refuses the serial number, and validates the name. The witness refuses a prefix of a number in its history, and a certificate in use.
  Numbers that an earlier release stored as typed now take effect. A revocation by name covers each certificate that `cert list` shows whatever its time of issue,
  and the next one is stamped later than that.
- **Later:** a certificate that is not listed needed [another fix](bug-revocation-depends-on-clocks.md).
- **Test:** `witness.TestRevokedSerialIsNormalizedOrRefused`, `pki.TestSerialThatAnEarlierReleaseStoredAsTypedIsRevoked`,
  `authority.TestWitnessRefusesToRevokeACertificateInUse`, `authority.TestRevocationByNameCoversACertificateFromAClockThatWasAhead`.
