package mutation

import (
	"encoding/json"
	"fmt"
	"maps"
	"os"
	"os/exec"
	"path"
	"path/filepath"
	"regexp"
	"slices"
	"sync"
)

// rowSuffix follows a row's name in the file name of its branches.
const rowSuffix = ".mutant"

var rowError = regexp.MustCompile(`(\w+)` + regexp.QuoteMeta(rowSuffix) + `:.*`)

// builder compiles test binaries through overlays, and never changes the source tree. All rows that have branches
// share one binary for each test package. Each other row has its own.
type builder struct {
	source                           sourceTree
	sourceDirectory, outputDirectory string
	// branches has an entry for each row that is selected at run time. It is complete before the first buildMutant.
	branches map[string][]branch

	getSharedOverlay func() (sharedOverlay, error)
	sharedBinaries   onceMap[string]
}

// sharedOverlay is an overlay file with the branches of all rows but those in compileErrors.
type sharedOverlay struct {
	path          string
	compileErrors map[string]string
}

// onceMap computes the value of each key once, also for concurrent callers.
type onceMap[Value any] struct{ entries sync.Map }

func (m *onceMap[Value]) getOrCompute(key string, compute func() (Value, error)) (Value, error) {
	entry, _ := m.entries.LoadOrStore(key, sync.OnceValues(compute))
	return entry.(func() (Value, error))()
}

func newBuilder(source sourceTree, sourceDirectory, outputDirectory string) *builder {
	b := &builder{source: source, sourceDirectory: sourceDirectory, outputDirectory: outputDirectory, branches: map[string][]branch{}}
	b.getSharedOverlay = sync.OnceValues(b.compileBranches)
	return b
}

func (b *builder) addRow(row mutation) error {
	branches, err := b.source.buildBranches(row)
	if len(branches) > 0 {
		b.branches[row.Name] = branches
	}
	return err
}

// buildMutant returns the tests of packageName with row applied.
func (b *builder) buildMutant(row mutation, packageName string) (testBinary, error) {
	if b.branches[row.Name] == nil {
		overlayPath, err := b.writeOverlay(sourceTree{row.location.file: b.source.applyRow(row)})
		if err != nil {
			return testBinary{}, err
		}
		binaryPath, err := b.linkTests(overlayPath, packageName)
		return testBinary{path: binaryPath, packageDirectory: filepath.Join(b.sourceDirectory, packageName)}, err
	}
	if overlay, _ := b.getSharedOverlay(); overlay.compileErrors[row.Name] != "" {
		return testBinary{}, fmt.Errorf("row %s does not compile:\n%s", row.Name, overlay.compileErrors[row.Name])
	}
	binary, err := b.buildBaseline(packageName)
	binary.selectedRow = row.Name
	return binary, err
}

// buildBaseline returns the tests of packageName with all guards.
func (b *builder) buildBaseline(packageName string) (testBinary, error) {
	overlay, err := b.getSharedOverlay()
	if err != nil {
		return testBinary{}, err
	}
	binaryPath, err := b.sharedBinaries.getOrCompute(packageName, func() (string, error) { return b.linkTests(overlay.path, packageName) })
	return testBinary{path: binaryPath, packageDirectory: filepath.Join(b.sourceDirectory, packageName)}, err
}

// compileBranches omits the rows that the compiler rejects, until the mutated packages compile.
func (b *builder) compileBranches() (sharedOverlay, error) {
	overlay := sharedOverlay{compileErrors: map[string]string{}}
	for {
		var branches []branch
		var packages []string
		for _, name := range slices.Sorted(maps.Keys(b.branches)) {
			if overlay.compileErrors[name] == "" {
				branches = append(branches, b.branches[name]...)
				packages = append(packages, "./"+path.Dir(b.branches[name][0].file))
			}
		}
		var err error
		if overlay.path, err = b.writeOverlay(b.source.insertBranches(branches)); err != nil || len(packages) == 0 {
			return overlay, err
		}
		slices.Sort(packages)
		if err = b.runGo(append([]string{"build", "-overlay", overlay.path, "-o", os.DevNull}, slices.Compact(packages)...)...); err == nil {
			return overlay, nil
		}
		matches := rowError.FindAllStringSubmatch(err.Error(), -1)
		if len(matches) == 0 {
			return overlay, err
		}
		for _, match := range matches {
			overlay.compileErrors[match[1]] += match[0] + "\n"
		}
	}
}

// writeOverlay writes files into a new directory, and returns the value for go's -overlay flag.
func (b *builder) writeOverlay(files sourceTree) (string, error) {
	directory, err := os.MkdirTemp(b.outputDirectory, "")
	if err != nil {
		return "", err
	}
	replacements := map[string]string{}
	for file, content := range files {
		replacement := filepath.Join(directory, fmt.Sprint(len(replacements), "_", path.Base(file)))
		if err := os.WriteFile(replacement, []byte(content), 0o600); err != nil {
			return "", err
		}
		replacements[file] = replacement
	}
	encoded, err := json.Marshal(map[string]any{"Replace": replacements})
	if err != nil {
		return "", err
	}
	overlayPath := filepath.Join(directory, "overlay.json")
	return overlayPath, os.WriteFile(overlayPath, encoded, 0o600)
}

func (b *builder) linkTests(overlayPath, packageName string) (string, error) {
	directory, err := os.MkdirTemp(b.outputDirectory, "")
	if err != nil {
		return "", err
	}
	binaryPath := filepath.Join(directory, path.Base(packageName)+".test")
	return binaryPath, b.runGo("test", "-overlay", overlayPath, "-vet=off", "-ldflags=-s -w", "-c", "-o", binaryPath, "./"+packageName)
}

func (b *builder) runGo(arguments ...string) error {
	command := exec.Command("go", arguments...)
	command.Dir, command.Env = b.sourceDirectory, append(os.Environ(), "GOGC=400")
	if output, err := command.CombinedOutput(); err != nil {
		return fmt.Errorf("go %s: %w\n%s", arguments[0], err, output)
	}
	return nil
}
