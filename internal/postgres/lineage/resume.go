package lineage

const adviceToRestore = "stop this server and restore a base backup from the log"
