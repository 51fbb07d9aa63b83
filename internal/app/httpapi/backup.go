package httpapi

import (
	"errors"
	"fmt"
	"net/http"
	"path/filepath"
)

// ErrInvalidDirectory is wrapped by Node.Backup if it cannot use the directory. The response is 400.
var ErrInvalidDirectory = errors.New("invalid backup directory")

type backupResponse struct {
	Directory string `json:"directory"`
}

func (s *server) handleBackup(w http.ResponseWriter, r *http.Request) error {
	var directory string
	if err := parseParameters(r, map[string]*string{"directory": &directory}, nil); err != nil {
		return err
	}
	if !filepath.IsAbs(directory) {
		return fmt.Errorf("%w: parameter directory is %q, must be an absolute path", ErrInvalidDirectory, directory)
	}
	directory = filepath.Clean(directory)
	if !s.backupMutex.TryLock() {
		return newStatusError(http.StatusConflict, "another backup is in progress")
	}
	defer s.backupMutex.Unlock()
	if err := s.node.Backup(r.Context(), directory); err != nil {
		return err
	}
	s.config.Logger.Info("backup finished", "directory", directory)
	return writeJSON(w, http.StatusOK, backupResponse{Directory: directory})
}
