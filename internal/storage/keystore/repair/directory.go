package repair

import (
	"errors"
	"os"

	"github.com/keysweep/keysweep/internal/storage/durable"
)

// GetTargetPath returns the sibling directory of root in which Replace builds the new store.
func GetTargetPath(root durable.Directory) string { return root.Join(".") + ".repaired" }

// IsInterrupted reports whether Replace has moved the store in root away, and not yet installed the new one. A complete store has the file lastFile.
func IsInterrupted(root durable.Directory, lastFile string) bool {
	_, rootErr := root.FS.Stat(root.Path)
	_, targetErr := root.FS.Stat(root.FS.PathJoin(GetTargetPath(root), lastFile))
	return errors.Is(rootErr, os.ErrNotExist) && targetErr == nil
}

// Install completes an interrupted Replace.
func Install(root durable.Directory) error {
	return durable.Rename(root.FS, GetTargetPath(root), root.Join("."))
}

// Replace calls build, which writes a closed store in GetTargetPath. It then moves root, which the caller has locked, to originalPath, and the new store to root.
func Replace(root durable.Directory, originalPath string, build func() error) error {
	if err := root.FS.RemoveAll(GetTargetPath(root)); err != nil {
		return err
	}
	if err := build(); err != nil {
		return errors.Join(err, root.FS.RemoveAll(GetTargetPath(root)))
	}
	if err := durable.Rename(root.FS, root.Join("."), originalPath); err != nil {
		return err
	}
	return Install(root)
}
