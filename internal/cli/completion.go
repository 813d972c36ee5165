package cli

import (
	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
)

// registerChoiceCompletions lets the shell complete the values of each choiceValue flag.
func registerChoiceCompletions(command *cobra.Command) {
	command.LocalFlags().VisitAll(func(flag *pflag.Flag) {
		if value, isChoice := flag.Value.(*choiceValue); isChoice {
			cobra.CheckErr(command.RegisterFlagCompletionFunc(flag.Name, cobra.FixedCompletions(value.choices, cobra.ShellCompDirectiveNoFileComp)))
		}
	})
	for _, child := range command.Commands() {
		registerChoiceCompletions(child)
	}
}
