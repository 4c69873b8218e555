package ledger

import (
	"slices"

	"github.com/tallyboard/tallyboard/internal/ledger/state"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// The rules count members' words up to f+1 or a quorum. A handover changes whose words count, and may move both marks.
// What has reached its mark stands. Every other count goes on among the next roster, by its marks.

// forget takes a retired member's word out of every count that is still open. Its disk no longer
// holds anything for us (the durability rule), and with the next roster's liars it could make f+1.
func (s *step) forget(member uint32) {
	s.agenda.Offers = slices.DeleteFunc(s.agenda.Offers, func(offer *wire.Offer) bool {
		if i := slices.Index(offer.Vouchers, member); i >= 0 {
			offer.Vouchers, offer.ClocksMs = slices.Delete(offer.Vouchers, i, i+1), slices.Delete(offer.ClocksMs, i, i+1)
		}
		return len(offer.Vouchers) == 0
	})
	for _, id := range s.agenda.Jobs {
		job := state.Jobs.Must(s.View, state.BytesID(id))
		remove(&job.Vouchers, member)
		remove(&job.WaitedProposers, member)
	}
	for _, number := range slices.Concat(s.agenda.Collecting, s.agenda.Decrypting) {
		progress := state.Progresses.Edit(s.View, state.NumberID(number))
		progress.Candidates = slices.DeleteFunc(progress.Candidates, func(c *wire.Candidate) bool {
			if c.Counted || !slices.Contains(c.Vouchers, member) {
				return false
			}
			remove(&c.Vouchers, member)
			// Nothing shows which of them said that it has no coin, so then all vouch again.
			return len(c.Vouchers) == 0 || c.SaidWithoutCoin > 0
		})
		for _, a := range progress.Accusations {
			if !isOnRecord(a, s.faulty) {
				remove(&a.Accusers, member)
			}
		}
	}
	for _, claim := range s.agenda.Claimed {
		remove(&claim.Proposers, member)
	}
	for _, name := range state.Directories.Edit(s.View, state.Only).Hospitals {
		hospital := s.hospital(name)
		remove(&hospital.SilentProposers, member)
		for _, duty := range hospital.Duties {
			remove(&duty.IdleProposers, member)
			remove(&duty.OverrunProposers, member)
			remove(&duty.LateVouchers, member)
		}
	}
}

// recount follows a change in the number of members. A count is tested only when a word is added to it, and under
// a lower mark every member that remains may have spoken already. It would then wait for ever.
func (s *step) recount() {
	for _, id := range slices.Clone(s.agenda.Jobs) {
		if job := state.Jobs.Must(s.View, state.BytesID(id)); job.Waits {
			s.startIfVouched(job)
		}
	}
	for _, number := range slices.Clone(s.agenda.Collecting) {
		t, progress := state.Tallies.Must(s.View, state.NumberID(number)), state.Progresses.Edit(s.View, state.NumberID(number))
		for _, candidate := range progress.Candidates {
			if hospital, duty := s.seated(t.Panel, candidate.Seat); !hospital.Revoked && Counted(progress, candidate.Seat) == nil {
				s.countIfVouched(candidate, hospital, duty, t)
			}
		}
		s.stirredPanels[t.Panel] = true // with a smaller f, a timer may have expired
	}
	// Members repeat these words for as long as they hold.
	for _, name := range state.Directories.Edit(s.View, state.Only).Hospitals {
		hospital := s.hospital(name)
		hospital.LostBy, hospital.DisconnectedBy = nil, nil
		for _, duty := range hospital.Duties {
			duty.LateVouchers = nil
		}
	}
}
