package web

import (
	"encoding/base64"
	"fmt"
	"os"
	"strings"
	"unicode"

	"mete/internal/source/backend"
	"mete/internal/textfile"
)

// authorization returns the Authorization header, if any. The URL comes first,
// then the file, then the environment.
func authorization(o backend.Options) (string, error) {
	if user := o.User; user != nil {
		password, _ := user.Password()
		return basic(user.Username() + ":" + password), nil
	}
	secret, from := os.Getenv(backend.CredentialsEnv), "$"+backend.CredentialsEnv
	if file := o.CredentialsFile; file != "" {
		b, err := textfile.Read(file)
		if err != nil {
			return "", backend.UnreadableCredentials(err)
		}
		secret, from = string(b), file
	} else if secret == "" || o.NoCredentialsEnv {
		return "", nil
	}
	secret = strings.TrimRight(secret, "\r\n")
	if !strings.ContainsFunc(secret, unicode.IsControl) {
		if strings.HasPrefix(secret, "Bearer ") {
			return secret, nil
		}
		if strings.Contains(secret, ":") {
			return basic(secret), nil
		}
	}
	return "", fmt.Errorf(`%s must hold one line, "user:password" or "Bearer TOKEN"`, from)
}

func basic(userAndPassword string) string {
	return "Basic " + base64.StdEncoding.EncodeToString([]byte(userAndPassword))
}
