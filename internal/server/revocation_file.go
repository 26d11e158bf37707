package server

import (
	"errors"
	"fmt"
	"io/fs"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/storage/vfs"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

// revocationFile is a mirrored file in a data directory: one byte of revocationFileVersion, and wire.Revocations.
const (
	revocationFile        = "revocations"
	revocationFileVersion = 1
)

// readRevocations returns nothing for a missing file. isDegraded means that one of its two copies is damaged.
func readRevocations(fileSystem vfs.FS) (revocations []wire.Revocation, isDegraded bool, err error) {
	data, isDegraded, err := vfs.ReadMirrored(fileSystem, revocationFile)
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return nil, false, nil
	case err != nil:
		return nil, false, err
	case len(data) == 0 || data[0] != revocationFileVersion:
		return nil, false, fmt.Errorf("read %s: the format is not version %d", revocationFile, revocationFileVersion)
	}
	var stored wire.Revocations
	err = model.Decode(data[1:], &stored)
	return stored.Revocations, isDegraded, err
}

func writeRevocations(fileSystem vfs.FS, revocations []wire.Revocation) error {
	return vfs.WriteMirrored(fileSystem, revocationFile, model.Append([]byte{revocationFileVersion}, &wire.Revocations{Revocations: revocations}))
}
