package config

import (
	"cmp"
	"fmt"
	"reflect"
	"strings"
)

// recoverySetting is the name under which the recovery mode is listed and assigned beside the Settings.
const recoverySetting = "recovery"

const archiveSetting = "archive"

// Setting is one named value in its text form.
type Setting struct{ Name, Value string }

// ListSettings returns the recovery mode and each field of settings, in the order of the cluster file.
func ListSettings(recovery string, settings Settings) []Setting {
	list := []Setting{{recoverySetting, recovery}}
	for field, value := range reflect.ValueOf(settings).Fields() {
		name, _, _ := strings.Cut(field.Tag.Get("yaml"), ",")
		list = append(list, Setting{name, fmt.Sprint(value)})
	}
	return list
}

// DescribeDifferences names both values of each setting in which the cluster file differs from stored, which is a
// result of ListSettings.
func (c *Cluster) DescribeDifferences(stored []Setting) (differences []string) {
	for index, setting := range ListSettings(c.Recovery, c.Settings) {
		if setting != stored[index] {
			differences = append(differences,
				fmt.Sprintf("%s is %s in the cluster, and %s in the cluster file", setting.Name, stored[index].Value, setting.Value))
		}
	}
	return differences
}

// AssignSettings applies assignments of the form NAME=VALUE, and validates the result.
func AssignSettings(recovery *string, settings *Settings, assignments []string) error {
	previous := *settings
	for _, assignment := range assignments {
		switch name, value, _ := strings.Cut(assignment, "="); {
		case name == archiveSetting && value != "": // An error must not quote the value, which may hold a credential.
			if err := settings.Archive.UnmarshalText([]byte(value)); err != nil {
				return fmt.Errorf("%s: %w", name, err)
			}
		case strings.TrimSpace(value) == "" || strings.ContainsAny(assignment, "\r\n"):
			return fmt.Errorf("expected NAME=VALUE, found %q", assignment)
		case name == recoverySetting:
			*recovery = value
		default:
			if err := DecodeYAML(assignment, []byte(name+": "+value), settings); err != nil {
				return err
			}
		}
	}
	if err := cmp.Or(checkRecovery(*recovery), findInvalidSetting(*settings, previous)); err != nil {
		return err
	}
	return nil
}
