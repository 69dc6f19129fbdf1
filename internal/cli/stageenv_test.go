package cli

import (
	"os"
	"strings"
	"testing"

	"mete/internal/stage"
)

func TestAHostKeepsItsConnectionStringUnlessItIsSentWhatReplacesIt(t *testing.T) {
	const own = "AccountName=ours;AccountKey=a2V5"
	for operators, want := range map[string]string{
		"":                           own,
		"AZURE_CLIENT_SECRET=s":      own,
		azureAccount + "=ours":       own,
		azureAccount + "=our":        "",
		azureConnection + "=another": "another",
		azureAccount + "=ours AZURE_STORAGE_KEY=k": "",
	} {
		become := func(variables string) {
			for _, name := range append([]string{azureAccount}, vaultVariables["az"].credentials...) {
				t.Setenv(name, "")
			}
			for variable := range strings.FieldsSeq(variables) {
				name, value, _ := strings.Cut(variable, "=")
				t.Setenv(name, value)
			}
		}
		var task stage.Task
		become(operators)
		if err := sendEnvironment(t.Context(), &task, "az://container/data"); err != nil {
			t.Fatal(err)
		}
		become(azureConnection + "=" + own)
		if sentVariables(task.Env).adopt(); os.Getenv(azureConnection) != want {
			t.Errorf("after %q the host's connection string is %q, want %q", operators, os.Getenv(azureConnection), want)
		}
	}
}
