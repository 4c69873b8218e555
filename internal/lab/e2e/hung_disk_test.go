package e2e

import (
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/tallyboard/tallyboard/internal/hospital/settings"
	"github.com/tallyboard/tallyboard/internal/lab/local"
	lt "github.com/tallyboard/tallyboard/internal/ledger/ledgertest"
	"github.com/tallyboard/tallyboard/internal/member"
)

// Freezing a file system takes root. A pipe that nobody reads, in place of the file that a probe writes, hangs that write just as well.
func TestHealthFailsWhileADiskHangs(t *testing.T) {
	k := newTask("sepsis", 5)
	c := layOut(t, setup{tasks: []*task{k}})
	m, h := c.Members[0], c.Hospitals[0]
	memberSettings, err := member.ReadConfig(m.Config())
	ok(t, err)
	hospitalSettings, err := settings.ReadConfig(h.Config())
	ok(t, err)
	monitors := map[*local.Node]*string{m: &memberSettings.Monitor, h: &hospitalSettings.Monitor}
	for _, address := range monitors {
		*address, err = c.ClaimAddress()
		ok(t, err)
	}
	ok(t, memberSettings.Write(m.Config()))
	ok(t, hospitalSettings.Write(h.Config()))
	ok(t, c.Up(c.ctx, nil))
	c.scoreOver(5, c.submit(k.linear(0))) // so that the hospital has a witness

	for n, address := range monitors {
		awaitHealth := func(status int, words string) {
			c.await(func() error {
				response, err := http.Get("http://" + *address + "/health/ready")
				if err != nil {
					return err
				}
				defer response.Body.Close()
				if said, _ := io.ReadAll(response.Body); response.StatusCode != status || !strings.Contains(string(said), words) {
					return fmt.Errorf("%s answers %s: %s", n.Name, response.Status, said)
				}
				return nil
			})
		}
		awaitHealth(http.StatusOK, "ready")
		files := []string{filepath.Join(n.Data(), "lock")}
		if n == h {
			files = append(files, lt.Must(filepath.Glob(filepath.Join(n.Folder, "witness", "[^.]*")))[0])
		}
		for _, file := range files {
			ok(t, os.Rename(file, file+".kept"))
			ok(t, syscall.Mkfifo(file, 0o600))
			awaitHealth(http.StatusServiceUnavailable, "its disk hangs")

			reader, err := os.OpenFile(file, os.O_RDWR, 0)
			ok(t, err)
			defer reader.Close()
			ok(t, os.Rename(file+".kept", file))
			awaitHealth(http.StatusOK, "ready")
		}
	}
}
