// Package profile keeps named sets of the client's settings, so that one person can act as
// several parties, or in several consortia, without repeating flags.
//
// [Load] the user's file, change it, and [File.Save] it. It holds paths to keys, never keys.
package profile

import (
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/tallyboard/tallyboard/internal/host/config"
	"github.com/tallyboard/tallyboard/internal/host/durable"
)

// PathVariable is the environment variable that can name the file.
const PathVariable = "TALLYBOARD_PROFILES"

// Profile has values for the flags of the same names. Any may be empty.
type Profile struct {
	Trust     string `toml:"trust,omitempty" json:"trust,omitempty"`
	Key       string `toml:"key,omitempty" json:"key,omitempty"`
	Challenge string `toml:"challenge,omitempty" json:"challenge,omitempty"`
	Proxy     string `toml:"proxy,omitempty" json:"proxy,omitempty"`
	Timeout   string `toml:"timeout,omitempty" json:"timeout,omitempty"`
}

// Settings returns the fields by the names of their flags.
func (p *Profile) Settings() map[string]*string {
	return map[string]*string{"trust": &p.Trust, "key": &p.Key, "challenge": &p.Challenge, "proxy": &p.Proxy, "timeout": &p.Timeout}
}

// File is a user's profiles. Paths in it are relative to the file.
type File struct {
	// Default names the profile that applies when none is asked for.
	Default  string              `toml:"default,omitempty" json:"default,omitempty"`
	Profiles map[string]*Profile `toml:"profile" json:"profiles"`

	Path string `toml:"-" json:"path"`
}

// Load reads the file that [PathVariable] names, or tallyboard/profiles.toml among the user's
// settings. One that is not there is empty.
func Load() (*File, error) {
	f := &File{Path: os.Getenv(PathVariable), Profiles: map[string]*Profile{}}
	if f.Path == "" {
		folder, err := os.UserConfigDir()
		if err != nil {
			return f, nil // a service with no home has no profiles
		}
		f.Path = filepath.Join(folder, "tallyboard", "profiles.toml")
	}
	f.Path, _ = filepath.Abs(f.Path) // so that the paths in it are saved as they are meant
	if err := config.Read(f.Path, f); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("reading the profiles: %w", err)
	}
	for _, p := range f.Profiles {
		config.Resolve(f.Path, &p.Trust, &p.Key)
	}
	return f, nil
}

// Save writes the file, for its owner alone: a proxy's URL may hold a password.
func (f *File) Save() error {
	if _, err := f.Folder(); err != nil {
		return err
	}
	return config.WritePrivate(f.Path, f)
}

// Folder returns the file's folder, which it makes if need be.
func (f *File) Folder() (string, error) {
	if f.Path == "" {
		return "", fmt.Errorf("there is no home folder to keep profiles in; set %s to a file", PathVariable)
	}
	return filepath.Dir(f.Path), durable.MkdirAll(filepath.Dir(f.Path), 0o700)
}

// Names returns the profiles' names in order.
func (f *File) Names() []string { return slices.Sorted(maps.Keys(f.Profiles)) }

// Named returns a profile, or an error that lists those there are.
func (f *File) Named(name string) (*Profile, error) {
	if p := f.Profiles[name]; p != nil {
		return p, nil
	}
	const advice = `"tallyboard profile set NAME --trust FILE --key FILE" makes one`
	if len(f.Profiles) == 0 {
		return nil, fmt.Errorf("there is no profile named %q; %s", name, advice)
	}
	return nil, fmt.Errorf("there is no profile named %q, only %s; %s", name, strings.Join(f.Names(), ", "), advice)
}
