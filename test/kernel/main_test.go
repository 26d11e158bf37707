package kernel

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"sync"
	"syscall"
	"testing"
)

const (
	// namespaceVariable names the original mount namespace, in a process that has left it.
	namespaceVariable = "SALVOR_KERNEL_NAMESPACE"
	serverVariable    = "SALVOR_KERNEL_SERVER"
	requireVariable   = "SALVOR_REQUIRE_KERNEL"
)

// environmentErr is why the kernel cannot be tested here, or nil.
var environmentErr error

func TestMain(m *testing.M) {
	if directory := os.Getenv(serverVariable); directory != "" {
		if err := serveImage(directory); err != nil {
			fmt.Fprintln(os.Stderr, "FUSE server:", err)
			os.Exit(1)
		}
		return
	}
	if os.Getenv(namespaceVariable) == "" {
		if environmentErr = checkEnvironment(); environmentErr == nil {
			environmentErr = runInMountNamespace()
		}
	}
	m.Run()
	os.RemoveAll(buildDirectory)
}

var buildDirectory string

// buildExecutable returns the path of the salvor binary.
var buildExecutable = sync.OnceValues(func() (path string, err error) {
	if buildDirectory, err = os.MkdirTemp("", "salvor-kernel"); err != nil {
		return "", err
	}
	path = filepath.Join(buildDirectory, "salvor")
	if output, err := exec.Command("go", "build", "-o", path, "../../cmd/salvor").CombinedOutput(); err != nil {
		return "", fmt.Errorf("build salvor: %w: %s", err, output)
	}
	return path, nil
})

func checkEnvironment() error {
	if os.Geteuid() != 0 {
		return errors.New("the user is not root")
	}
	for _, name := range []string{"/dev/fuse", "/dev/loop-control"} {
		device, err := os.OpenFile(name, os.O_RDWR, 0)
		if err != nil {
			return err
		}
		device.Close()
	}
	for _, program := range []string{"mount", "nsenter", "mkfs.ext4", "mkfs.xfs"} {
		if _, err := exec.LookPath(program); err != nil {
			return err
		}
	}
	return nil
}

// runInMountNamespace runs the tests in a child process, and exits as it does. It returns only if it cannot.
func runInMountNamespace() error {
	runtime.LockOSThread() // Pdeathsig follows the thread.
	child := exec.Command("/proc/self/exe", os.Args[1:]...)
	child.Env, child.Stdout, child.Stderr = append(os.Environ(), fmt.Sprintf("%s=/proc/%d/ns/mnt", namespaceVariable, os.Getpid())), os.Stdout, os.Stderr
	child.SysProcAttr = &syscall.SysProcAttr{Unshareflags: syscall.CLONE_NEWNS, Pdeathsig: syscall.SIGKILL}
	if err := child.Start(); err != nil {
		return fmt.Errorf("create a mount namespace: %w", err)
	}
	if child.Wait() != nil {
		os.Exit(1)
	}
	os.Exit(0)
	return nil
}

func requireKernel(t *testing.T) {
	if environmentErr != nil && os.Getenv(requireVariable) != "" {
		t.Fatalf("%s is set, but: %v", requireVariable, environmentErr)
	} else if environmentErr != nil {
		t.Skip(environmentErr)
	}
}

// runOnFileSystems runs test once for each file system type, in parallel.
func runOnFileSystems(t *testing.T, test func(t *testing.T, fileSystemType string)) {
	for _, fileSystemType := range []string{"ext4", "xfs"} {
		t.Run(fileSystemType, func(t *testing.T) {
			requireKernel(t)
			t.Parallel()
			test(t, fileSystemType)
		})
	}
}
