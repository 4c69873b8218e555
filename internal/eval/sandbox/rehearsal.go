package sandbox

// newWorkspaces returns one for each thread. If sides vary, they already hold all the memory that any patient can need.
// A machine that is short of it then fails before it has seen a record, and so alike on any.
func (s *session) newWorkspaces() (spaces []*workspace, err error) {
	for range s.Threads {
		space := new(workspace)
		spaces = append(spaces, space)
		if s.ArenaBytes > 0 {
			space.arena, err = newArena(s.ArenaBytes, s.SidesVary)
		}
		if err == nil && s.SidesVary {
			_, err = s.runOn(idleEngine{}, space, s.blank(space))
		}
		if err != nil {
			return nil, err
		}
	}
	return spaces, nil
}

// blank returns a record of zeros, or leaves such a patient of the greatest sides in space.
func (s *session) blank(space *workspace) []float32 {
	if s.Bundle == nil {
		return cleared(&space.masked, s.width())
	}
	space.patient.Blank(s.Bundle)
	return nil
}

// rehearse reports whether a model runs on a blank patient of the greatest sides. If not, nothing bounds its other sides.
func (s *session) rehearse(space *workspace) (ok bool, err error) {
	ok, err = s.runOn(s.engine, space, s.blank(space))
	// Other sides leave other gaps. A model that only just fits would fail on some patients, and its team would not know why.
	if space.arena.overflowed || space.arena.reach > s.ArenaBytes/3*2 {
		return false, errOutOfMemory
	}
	return ok, err
}
