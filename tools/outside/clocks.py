"""Programs whose clocks can be set, each by itself, with no change to the machine's.

Go reads the time past the C library, and a time namespace leaves the date alone. So the checkout is built again, with one change to Go's
own `time.Now`: it adds the seconds in the file that OUTSIDE_CLOCK names. As when a real clock is set, the monotonic one goes on as it was."""
import json
import os
import subprocess
from pathlib import Path

READING = "\tsec, nsec, mono := runtimeNow()\n"
SETTING = """
var outsideAhead atomic.Int64

func init() {
	path, isSet := syscall.Getenv("OUTSIDE_CLOCK")
	read := func() {
		text, _ := readFile(path)
		ahead, _ := atoi(string(text))
		outsideAhead.Store(int64(ahead))
	}
	if isSet {
		read()
		go func() { // Now also runs on the scheduler's stack, where it can read no file
			for ; ; Sleep(10 * Millisecond) {
				read()
			}
		}()
	}
}
"""


def build(checkout, folder):
    folder.mkdir()
    source = Path(subprocess.check_output(["go", "env", "GOROOT"], cwd=checkout, text=True).strip()) / "src/time/time.go"
    text, start = source.read_text(), "func Now() Time {\n" + READING
    if start not in text:
        raise RuntimeError(f"{source} has changed, so clocks.py must")
    text = text.replace(start, start + "\tsec += outsideAhead.Load()\n").replace("import (\n", 'import (\n\t"sync/atomic"\n\t"syscall"\n', 1)
    (folder / "time.go").write_text(text + SETTING)
    (folder / "overlay.json").write_text(json.dumps({"Replace": {str(source): str(folder / "time.go")}}))
    subprocess.run(["go", "build", "-trimpath", "-ldflags=-s -w", f"-overlay={folder}/overlay.json", "-o", f"{folder}/", "./cmd/tallyboard..."], cwd=checkout, check=True)
    os.symlink(checkout / "bin/lib", folder / "lib")
