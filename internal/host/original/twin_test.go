package original

import (
	"errors"
	"os"
	"os/exec"
	"testing"
)

// V7. Copying over a file keeps its inode, and the stamps of one folder take turns between two of those.
func TestWithoutTimesOfBirthNoBackupPassesForTheOriginal(t *testing.T) {
	birthOf = func(*os.File) (string, bool) { return "", false }
	defer func() { birthOf = timeOfBirth }()
	for renewals := range 5 {
		dir, backup := t.TempDir(), t.TempDir()
		err := errors.Join(Stamp(dir), exec.Command("cp", "-a", dir+"/.", backup).Run())
		for range renewals {
			err = errors.Join(err, Stamp(dir))
		}
		if err != nil || !Is(dir) || Is(backup) || len(twinsIn(dir)) != 1 {
			t.Fatalf("the folder is the original: %t; its backup is: %t; it has the twins %v; the error is %v", Is(dir), Is(backup), twinsIn(dir), err)
		}
		if err := exec.Command("cp", "-a", backup+"/.", dir).Run(); err != nil || Is(dir) {
			t.Errorf("a backup from %d renewals ago passes for the original; the error is %v", renewals, err)
		}
	}
}

func TestAChangeOfModeMakesAFolderACopyOnlyWhereItNeedsTwins(t *testing.T) {
	defer func() { birthOf = timeOfBirth }()
	for _, birthOf = range []func(*os.File) (string, bool){timeOfBirth, func(*os.File) (string, bool) { return "", false }} {
		dir := t.TempDir()
		if err := errors.Join(Stamp(dir), exec.Command("chmod", "-R", "g+r", dir).Run()); err != nil || Is(dir) == NeedsTwins(dir) {
			t.Errorf("it needs twins: %t; it is the original: %t; the error is %v", NeedsTwins(dir), Is(dir), err)
		}
	}
}
