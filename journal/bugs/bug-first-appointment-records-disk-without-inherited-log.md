# The first appointment of a restored cluster recorded disks without the inherited log

- **Found by:** a model tester of [disk IDs](../disk-id.md), by reading.
- **Symptom:** only the appointee had the data of its bundle. If it was emptied before the others had copied that, and before the witnesses had recorded a saved offset,
  they appointed a log that ends before the archive does.
- **Cause:** the first appointment recorded the disk of every member that reported, as one that has held every saved record.
- **Fix:** a member whose log ends before the inherited one gets the ID `any`, which counts only with the inherited log.
- **Test:** `topology.TestFirstAppointmentRecordsNoDiskThatLacksTheInheritedLog`.
