package config

import (
	"cmp"
	"fmt"
	"net"
	"reflect"
	"strconv"
	"strings"
	"time"

	"github.com/pinecrest-freight/salvor/internal/model"
)

// Limits of a cluster file.
const (
	MinNodeCount      = model.ReplicaCount
	MaxNodeCount      = 4096
	MaxPartitionCount = 1 << 20
	maxNameLength     = 63
	// maxIsolationTimeout keeps twice the timeout, added to a clock reading, within a time.Duration.
	maxIsolationTimeout = 876_000 * time.Hour
)

// Validate returns an error that names the first invalid field.
func (c *Cluster) Validate() error {
	if err := c.findInvalidField(); err != nil {
		return err
	}
	return nil
}

func newFieldError(field, format string, arguments ...any) *fieldError {
	return &fieldError{path: []string{field}, cause: fmt.Errorf(format, arguments...)}
}

func (c *Cluster) findInvalidField() *fieldError {
	switch {
	case c.Version != FormatVersion:
		return newFieldError("version", "expected %d, found %d", FormatVersion, c.Version)
	case c.Partitions < 1 || c.Partitions > MaxPartitionCount:
		return newFieldError("partitions", "expected 1 to %d, found %d", MaxPartitionCount, c.Partitions)
	}
	if err := checkRecovery(c.Recovery); err != nil {
		return err
	}
	if err := findInvalidSetting(c.Settings, DefaultSettings()); err != nil {
		return err.addPrefix("settings")
	}
	return cmp.Or(checkName("id", c.ID), c.checkMetaCount(), checkNodeCount(len(c.Nodes)), c.findInvalidProcess(), c.findInvalidZone(), c.findInvalidHost())
}

func checkRecovery(mode string) *fieldError {
	if mode != RecoveryAuto && mode != RecoveryManual {
		return newFieldError(recoverySetting, "expected %s or %s, found %q", RecoveryAuto, RecoveryManual, mode)
	}
	return nil
}

// checkMetaCount accepts an even number of voters, since they change one at a time.
func (c *Cluster) checkMetaCount() *fieldError {
	if voterCount := len(c.ListVoters()); voterCount == 0 || len(c.Metas) > model.MaxMetaCount {
		return newFieldError("metas", "expected 1 to %d metadata members with at least one voter, found %d with %d voters",
			model.MaxMetaCount, len(c.Metas), voterCount)
	}
	return nil
}

// CheckFounderCount returns an error unless a new cluster should have voterCount voters.
func CheckFounderCount(voterCount int) error {
	if voterCount != 1 && voterCount != 3 && voterCount != 5 {
		return newFieldError("metas", "expected 1, 3 or 5 metadata members, found %d", voterCount)
	}
	return nil
}

// ValidateMeta returns an error unless member has a valid name and addresses.
func ValidateMeta(member Meta) error {
	if err := cmp.Or(checkName("name", member.Name), checkAddress("address", member.Address), checkAddress("admin_address", member.AdminAddress)); err != nil {
		return err
	}
	return nil
}

func checkNodeCount(nodeCount int) *fieldError {
	if nodeCount < MinNodeCount || nodeCount > MaxNodeCount {
		return newFieldError("nodes", "expected %d to %d nodes, found %d", MinNodeCount, MaxNodeCount, nodeCount)
	}
	return nil
}

// findInvalidSetting checks the fields of s that differ from valid.
func findInvalidSetting(s, valid Settings) *fieldError {
	for field, value := range reflect.ValueOf(s).Fields() {
		if value.Equal(reflect.ValueOf(valid).FieldByIndex(field.Index)) {
			continue
		}
		if value.CanInt() && value.Int() <= 0 && value.Interface() != model.CacheSize(0) && value.Interface() != model.SlowThreshold(0) {
			return newFieldError(field.Tag.Get("yaml"), "expected a positive value, found %v", value)
		}
		if size, isSize := value.Interface().(ByteSize); isSize && size < model.MinSettingSize {
			return newFieldError(field.Tag.Get("yaml"), "expected at least %s, found %s", model.MinSettingSize, size)
		}
	}
	if s.IsolationTimeout > maxIsolationTimeout && s.IsolationTimeout != valid.IsolationTimeout {
		return newFieldError("isolation_timeout", "expected at most %s, found %s", maxIsolationTimeout, s.IsolationTimeout)
	}
	if s.IsolationTimeout < s.Lease {
		return newFieldError("isolation_timeout", "expected at least the lease of %s, found %s", s.Lease, s.IsolationTimeout)
	}
	return nil
}

func (c *Cluster) findInvalidProcess() *fieldError {
	names, addresses := make(map[string]bool, len(c.Nodes)), make(map[string]string, 2*len(c.Nodes))
	claimName := func(name string) *fieldError {
		if names[name] {
			return newFieldError("name", "%q names two processes", name)
		}
		names[name] = true
		return checkName("name", name)
	}
	claimAddress := func(field, address, name string) *fieldError {
		if owner, isTaken := addresses[address]; isTaken {
			return newFieldError(field, "%q is already an address of %s", address, owner)
		}
		addresses[address] = name
		return checkAddress(field, address)
	}
	for index, meta := range c.Metas {
		if err := cmp.Or(claimName(meta.Name), claimAddress("address", meta.Address, meta.Name),
			claimAddress("admin_address", meta.AdminAddress, meta.Name)); err != nil {
			return err.addPrefix(formatIndex(index)).addPrefix("metas")
		}
	}
	for index, node := range c.Nodes {
		if err := cmp.Or(claimName(node.Name), checkName("rack", node.Rack), claimAddress("address", node.Address, node.Name),
			claimAddress("client_address", node.ClientAddress, node.Name)); err != nil {
			return err.addPrefix(formatIndex(index)).addPrefix("nodes")
		}
		if address := node.GetClusterClientAddress(); address != "" {
			if err := claimAddress("cluster_client_port", address, node.Name); err != nil {
				return err.addPrefix(formatIndex(index)).addPrefix("nodes")
			}
		}
	}
	return nil
}

// isName reports whether text is safe as a file name and as a command-line argument.
func isName(text string, maxLength int) bool {
	for index, character := range text {
		isAlphanumeric := character >= 'a' && character <= 'z' || character >= 'A' && character <= 'Z' ||
			character >= '0' && character <= '9'
		if !isAlphanumeric && (index == 0 || !strings.ContainsRune("._-", character)) {
			return false
		}
	}
	return text != "" && len(text) <= maxLength
}

// ValidateName returns an error unless name follows the rule for process names.
func ValidateName(name string) error {
	if err := checkName("name", name); err != nil {
		return err
	}
	return nil
}

func checkName(field, name string) *fieldError {
	if !isName(name, maxNameLength) {
		return newFieldError(field, "expected 1 to %d ASCII letters, digits, '.', '_' or '-', starting with a letter or digit, found %q",
			maxNameLength, name)
	}
	return nil
}

func checkAddress(field, address string) *fieldError {
	const maxHostLength = 253
	host, portText, splitErr := net.SplitHostPort(address)
	port, portErr := strconv.ParseUint(portText, 10, 16)
	ip := net.ParseIP(host)
	switch {
	case splitErr != nil || portErr != nil || port == 0 || ip == nil && !isName(host, maxHostLength):
		return newFieldError(field, "expected HOST:PORT with a port from 1 to 65535, found %q", address)
	case ip.IsUnspecified():
		return newFieldError(field, "expected an address that peers can dial, found %q; pass --listen to bind all interfaces", address)
	}
	return nil
}
