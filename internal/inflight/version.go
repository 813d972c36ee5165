package inflight

// FormatVersion is the version of the in-flight log.
const FormatVersion = logVersion
