package engine

// FormatVersion is the version of the log files.
const FormatVersion = formatVersion
