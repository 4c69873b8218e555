package bench

import (
	"context"
	"encoding/hex"
	"errors"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"strconv"
	"syscall"

	"github.com/tallyboard/tallyboard/internal/eval/ort"
	"github.com/tallyboard/tallyboard/internal/host/durable"
	"github.com/tallyboard/tallyboard/internal/lab/local"
	"github.com/tallyboard/tallyboard/internal/lab/player"
	"github.com/tallyboard/tallyboard/internal/lab/workload"
)

// loopback is the one host of a run on one machine.
const loopback = "127.0.0.1"

// Hosts are the machines of a run.
type Hosts struct {
	Driver             string
	Readers            string // or none, if the driver plays those too
	Members, Hospitals []player.Host
	// Ports count up from FirstPort, and none is used twice, so hosts may be names of one machine.
	FirstPort int
}

// LayOut makes the folder of a run on several machines, each of which needs a copy for [Play].
// It holds every party's key, and no records or models.
func LayOut(ctx context.Context, w *workload.Workload, dir string, hosts Hosts, options Options) (*player.Layout, error) {
	r, err := newRun(w, options)
	if err != nil {
		return nil, err
	}
	if len(hosts.Members) == 0 || len(hosts.Hospitals) == 0 {
		return nil, errors.New("give at least one host for members and one for hospitals")
	}
	layout := &player.Layout{Machines: player.Place(r.plan, hosts.Members, hosts.Hospitals), Listen: "0.0.0.0"}
	if hosts.Readers != "" {
		if r.isEmulated() || slices.ContainsFunc(layout.Machines, func(m player.Machine) bool { return m.Host == hosts.Readers }) {
			return nil, errors.New("the readers can have only a host without nodes, and only in a workload without an emulated network")
		}
		layout.Machines = append(layout.Machines, player.Machine{Host: hosts.Readers, Cores: 1, Readers: true})
	}
	if slices.ContainsFunc(layout.Machines, func(m player.Machine) bool { return m.Host == hosts.Driver }) {
		return nil, fmt.Errorf("%s cannot both drive and run nodes; to share a machine, give the driver another name or address of it", hosts.Driver)
	}
	if r.isEmulated() {
		layout.Machines = append(layout.Machines, player.Machine{Host: hosts.Driver, Cores: 1}) // for the gateway
	}
	models, err := r.makeModels(ctx, "")
	if err != nil {
		return nil, err
	}
	port := hosts.FirstPort - 1
	c, err := r.layOut(dir, layout, hosts.Driver, models, func(_ *local.Consortium, host string) (string, error) {
		port++
		return net.JoinHostPort(host, strconv.Itoa(port)), nil
	})
	if err == nil {
		c.Close()
	}
	return layout, err
}

func (r *run) isEmulated() bool { return r.plan.Network != workload.Network{} }

// layOut completes a layout whose nodes have their places, and writes the run's folder.
func (r *run) layOut(dir string, layout *player.Layout, driver string, models []modelFile, address func(*local.Consortium, string) (string, error)) (*local.Consortium, error) {
	parties, err := r.parties()
	if err != nil {
		return nil, err
	}
	for i, a := range r.plan.Arrivals {
		models[i].makeRoom(parties.Challenges[a.Challenge].File)
	}
	parties.Elsewhere = func(c *local.Consortium, member int) (string, error) {
		at := slices.IndexFunc(layout.Machines, func(m player.Machine) bool { return slices.Contains(m.Members, member) })
		return address(c, layout.Machines[at].Host)
	}
	c, err := local.LayOut(filepath.Join(dir, player.ConsortiumFolder), r.Binary, parties)
	if err != nil {
		return nil, err
	}
	layout.Run, layout.Workload, layout.Tap = hex.EncodeToString(c.Trust.ID[:6]), r.plan.Workload, r.Tap
	layout.Driver, err = address(c, driver)
	for i, name := range local.Names("newcomer", r.plan.AllMembers()-r.plan.Members) {
		card, failure := c.LayOutNewcomer(name, func() (string, error) { return parties.Elsewhere(c, r.plan.Members+i) })
		layout.Newcomers, err = append(layout.Newcomers, card), errors.Join(err, failure)
	}
	for i := 0; i < len(layout.Machines) && err == nil; i++ {
		layout.Machines[i].Address, err = address(c, layout.Machines[i].Host)
	}
	if err == nil && r.isEmulated() {
		layout.Gateway, err = address(c, loopback)
	}
	if err == nil {
		err = layout.Write(dir)
	}
	if err != nil {
		c.Close()
		return nil, err
	}
	return c, nil
}

// Play plays one host's part in the run that is laid out in dir. It leaves dir as it is, and works
// in a folder under data, where it carries on if it is called again. With no data it works in dir.
// Only the driver's part gives a report.
func Play(ctx context.Context, dir, host, data string, options Options) (*Report, error) {
	layout, err := player.ReadLayout(dir)
	if err != nil {
		return nil, err
	}
	r, err := newRun(layout.Workload, options)
	if err != nil {
		return nil, err
	}
	r.folder, r.layout = dir, layout
	if data != "" {
		r.folder, err = workingCopy(dir, filepath.Join(data, layout.Run, host))
		if err != nil {
			return nil, err
		}
	}
	if host == layout.DriverHost() && !options.PlayerOnly {
		return r.driveMachines(ctx, layout)
	}
	if _, err := ort.Find(); err != nil {
		return nil, err
	}
	parties, err := r.parties()
	if err != nil {
		return nil, err
	}
	return nil, player.Play(ctx, player.Config{
		Dir: r.folder, Layout: layout, Host: host, Binary: r.Binary,
		Plan: r.plan, World: r.world, WriteRecords: parties.WriteRecords, NewReaders: r.readersApart, Profile: r.Profile, Say: r.say,
	})
}

func workingCopy(dir, copy string) (string, error) {
	if _, err := os.Stat(copy); err == nil {
		return copy, nil
	}
	if err := durable.MkdirAll(filepath.Dir(copy), 0o700); err != nil {
		return "", err
	}
	return copy, player.CopyTree(dir, copy)
}

// driveMachines is the driver's part of a run whose players are started by others.
func (r *run) driveMachines(ctx context.Context, layout *player.Layout) (*Report, error) {
	if _, err := os.Stat(r.modelsFolder()); err == nil {
		return nil, fmt.Errorf("this run has been driven before, from %s; lay out another", r.folder)
	}
	if err := prepareOut(r.Out); err != nil {
		return nil, err
	}
	c, err := local.Join(filepath.Join(r.folder, player.ConsortiumFolder), r.Binary)
	if err != nil {
		return nil, err
	}
	defer c.Close()
	models, err := r.makeModels(ctx, r.modelsFolder())
	if err != nil {
		return nil, err
	}
	if r.isEmulated() {
		return r.conductWithPlayer(ctx, layout, c, models)
	}
	return r.conduct(ctx, layout, c, models)
}

// driveHere runs everything on this machine. The player is a process of its own even so,
// which keeps its relays and its meter out of the clients' CPU time.
func (r *run) driveHere(ctx context.Context) (*Report, error) {
	models, err := r.makeModels(ctx, r.modelsFolder())
	if err != nil {
		return nil, err
	}
	here := []player.Host{{Name: loopback, Cores: 1}}
	layout := &player.Layout{Machines: player.Place(r.plan, here, here), Listen: loopback}
	c, err := r.layOut(r.folder, layout, loopback, models, func(c *local.Consortium, _ string) (string, error) { return c.ClaimAddress() })
	if err != nil {
		return nil, err
	}
	defer c.Close()
	return r.conductWithPlayer(ctx, layout, c, models)
}

// conductWithPlayer is conduct, beside a player for the driver's own machine.
func (r *run) conductWithPlayer(ctx context.Context, layout *player.Layout, c *local.Consortium, models []modelFile) (*Report, error) {
	ctx, end := context.WithCancelCause(ctx)
	ended := make(chan struct{})
	go func() {
		defer close(ended)
		end(fmt.Errorf("the nodes' player has stopped: %v", r.runPlayer(ctx, layout.DriverHost())))
	}()
	defer func() { end(nil); <-ended }()
	return r.conduct(ctx, layout, c, models)
}

func (r *run) runPlayer(ctx context.Context, host string) error {
	// Pdeathsig fires when the thread that started the child ends, so this one must outlive it.
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	cmd := exec.CommandContext(ctx, r.Binary, "bench", "play", r.folder, "--host", host, "--player-only", "--profile", r.Profile)
	cmd.Stderr, cmd.SysProcAttr = r.Progress, &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGKILL}
	cmd.Cancel = func() error { return cmd.Process.Signal(syscall.SIGTERM) }
	return cmd.Run()
}
