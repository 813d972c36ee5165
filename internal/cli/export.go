package cli

// What the commands of the other programs share with the operator's.
var (
	NewUsageError            = newUsageError
	FormatUsageError         = formatUsageError
	FormatError              = formatError
	NewGroupCommand          = newGroupCommand
	CheckArguments           = checkArguments
	IsJSONOutput             = isJSONOutput
	PrintJSON                = printJSON
	PrintResult              = printResult
	PrintProgress            = printProgress
	StartProgress            = startProgress
	PrintTables              = printTables
	EscapeText               = escapeText
	LoadCredentials          = loadCredentials
	CheckWritableFile        = checkWritableFile
	BindHandoffModeFlag      = bindHandoffModeFlag
	BindClusterDirectoryFlag = bindClusterDirectoryFlag
	ConnectLocal             = connectLocal
	PrintLocalClusterStatus  = printLocalClusterStatus
)

// DurationValue is a flag for a duration that is not negative.
type DurationValue = durationValue

// The constants that the other programs share.
const (
	ProgressInterval     = progressInterval
	ClusterDirectoryFlag = clusterDirectoryFlag
)
