package history

// FormatVersion is the version of the history files.
const FormatVersion = formatVersion
