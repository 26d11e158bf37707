package credentials

import (
	"bytes"
	"crypto/rand"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"github.com/pinecrest-freight/salvor/internal/model/config"
)

func getPath(cluster *config.Cluster, fileName string) string {
	return filepath.Join(cluster.GetCredentialsDirectory(), fileName)
}

// readSecret refuses a file that every user of the machine can access.
func readSecret(path string) ([]byte, error) {
	data, err := readTextFile(path)
	if err != nil {
		return nil, fmt.Errorf("read a credential: %w", err)
	}
	information, err := os.Stat(path)
	if err == nil && information.Mode()&0o007 != 0 {
		err = errors.New(path + " is accessible to all users; run chmod 600 on it")
	}
	return data, err
}

// readTextFile omits a byte order mark.
func readTextFile(path string) ([]byte, error) {
	data, err := os.ReadFile(path)
	return bytes.TrimPrefix(data, []byte("\ufeff")), err
}

// readLeaf returns the first certificate in path, and does not verify it.
func readLeaf(path string) (*x509.Certificate, error) {
	data, err := readTextFile(path)
	if err != nil {
		return nil, err
	}
	certificates := parseCertificates(data)
	if len(certificates) == 0 {
		return nil, fmt.Errorf("%s holds no certificate", path)
	}
	return certificates[0], nil
}

// parseCertificates skips every PEM block that is not a valid certificate.
func parseCertificates(data []byte) (certificates []*x509.Certificate) {
	for block, rest := pem.Decode(data); block != nil; block, rest = pem.Decode(rest) {
		if certificate, err := x509.ParseCertificate(block.Bytes); err == nil {
			certificates = append(certificates, certificate)
		}
	}
	return certificates
}

func encodeCertificates(certificates ...[]byte) (data []byte) {
	for _, certificate := range certificates {
		data = append(data, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certificate})...)
	}
	return data
}

func writeFile(path string, flags int, data []byte, mode os.FileMode) error {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|flags, mode)
	if err != nil {
		return err
	}
	_, err = file.Write(data)
	return errors.Join(err, file.Sync(), file.Close())
}

func writeNewFile(path string, data []byte, mode os.FileMode) error {
	return writeFile(path, os.O_EXCL, data, mode)
}

func appendLines(path string, lines []byte, mode os.FileMode) error {
	if data, _ := os.ReadFile(path); len(data) > 0 && !bytes.HasSuffix(data, []byte("\n")) {
		lines = append([]byte("\n"), lines...)
	}
	return writeFile(path, os.O_APPEND, lines, mode)
}

// replaceFile is atomic, and durable when it returns.
func replaceFile(path string, data []byte, mode os.FileMode) error {
	temporary := path + "." + rand.Text()
	err := writeNewFile(temporary, data, mode)
	if err == nil {
		err = renameDurably(temporary, path)
	}
	if err != nil {
		_ = os.Remove(temporary)
	}
	return err
}

func renameDurably(oldPath, newPath string) error {
	if err := os.Rename(oldPath, newPath); err != nil {
		return err
	}
	directory, err := os.Open(filepath.Dir(newPath))
	if err != nil {
		return err
	}
	return errors.Join(directory.Sync(), directory.Close())
}
