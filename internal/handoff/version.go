package handoff

// RecordFormatVersion is the version of a saved Record.
const RecordFormatVersion = recordFormatVersion
