package objectstore

import (
	"cmp"
	"encoding/json"
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"time"
	"unicode"

	"github.com/minio/minio-go/v7/pkg/credentials"
	"gopkg.in/ini.v1"
)

// findCredentialProcess returns the command of the AWS profile, or "" if the profile has none, or has a source that precedes it.
func findCredentialProcess() string {
	home, _ := os.UserHomeDir() // Without one, only the variables name files.
	profile, keys := cmp.Or(os.Getenv("AWS_PROFILE"), "default"), map[string]string{}
	addSections := func(path string, names ...string) {
		file, err := ini.LoadSources(ini.LoadOptions{PreserveSurroundedQuote: true}, path)
		for index := 0; err == nil && index < len(names); index++ {
			for _, key := range file.Section(names[index]).Keys() {
				keys[key.Name()] = key.Value()
			}
		}
	}
	addSections(cmp.Or(os.Getenv("AWS_CONFIG_FILE"), filepath.Join(home, ".aws", "config")), profile, "profile "+profile)
	addSections(cmp.Or(os.Getenv("AWS_SHARED_CREDENTIALS_FILE"), filepath.Join(home, ".aws", "credentials")), profile)
	if keys["aws_access_key_id"] != "" || keys["sso_role_name"] != "" {
		return ""
	}
	return strings.TrimSpace(keys["credential_process"])
}

// splitCommand splits at the spaces outside of quotes, and removes those quotes.
func splitCommand(command string) (arguments []string, err error) {
	var quote rune
	isSeparated := true
	for _, character := range command {
		if quote == 0 && unicode.IsSpace(character) {
			isSeparated = true
			continue
		} else if isSeparated {
			arguments, isSeparated = append(arguments, ""), false
		}
		switch {
		case quote == 0 && (character == '"' || character == '\''):
			quote = character
		case quote != 0 && character == quote:
			quote = 0
		default:
			arguments[len(arguments)-1] += string(character)
		}
	}
	if quote != 0 || len(arguments) == 0 {
		return nil, errors.New("credential_process is empty, or has an unmatched quote")
	}
	return arguments, nil
}

// credentialProcess is a credentials.Provider that runs a command. The library's own needs an argument, and knows no quotes.
type credentialProcess string

func (p credentialProcess) Retrieve() (credentials.Value, error) {
	arguments, err := splitCommand(string(p))
	if err != nil {
		return credentials.Value{}, err
	}
	output, err := exec.Command(arguments[0], arguments[1:]...).Output()
	var result struct {
		AccessKeyID, SecretAccessKey, SessionToken string
		Expiration                                 time.Time
	}
	if err == nil {
		err = json.Unmarshal(output, &result)
	}
	if err != nil {
		return credentials.Value{}, err
	}
	return credentials.Value{
		AccessKeyID: result.AccessKeyID, SecretAccessKey: result.SecretAccessKey, SessionToken: result.SessionToken, Expiration: result.Expiration,
		SignerType: credentials.SignatureV4,
	}, nil
}

func (p credentialProcess) RetrieveWithCredContext(*credentials.CredContext) (credentials.Value, error) {
	return p.Retrieve()
}

func (credentialProcess) IsExpired() bool { return true }
