package ledger_test

import (
	"bytes"
	"fmt"
	"strings"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/tallyboard/tallyboard/internal/ledger"
	"github.com/tallyboard/tallyboard/internal/ledger/form"
	"github.com/tallyboard/tallyboard/internal/ledger/ledgertest"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// run plays one line. Commands that make entries can be joined by "&", to share a block.
func (s *scenario) run(text string) {
	c := parseCommand(text)
	switch w := c.words; w[0] {
	case "found": // N T: a new consortium with no key yet
		s.Consortium, s.known = ledgertest.Found(int(number(w[1])), int(number(w[2]))), map[string]string{}
	case "members": // N: a new consortium with its key
		s.Consortium, s.known = ledgertest.New(int(number(w[1]))), map[string]string{"key1": "is ready"}
	case "launch": // CHALLENGE HOSPITALS: admit, enrol 10 records each, invite ada and bob, and open
		records := make([]uint64, number(w[2]))
		for i := range records {
			records[i] = 10
			s.known[fmt.Sprint("hospital", i)] = "is admitted"
		}
		s.Launch(s.spec(w[1], c), records, "ada", "bob")
		s.printChanges("")
	case "change": // RETIRED NEWCOMER: a whole replacement
		s.Change(s.Replacement(uint32(number(w[1])), uint32(number(w[2]))))
		s.printChanges("")
	case "keys": // CHALLENGE
		challenge := ledgertest.Must(s.View().Challenge(w[1]))
		key := ledgertest.Must(s.View().Key(challenge.KeyEpoch))
		s.print("key %d in sharing %d: %d of %s", challenge.KeyEpoch, key.Epoch(), key.Threshold(), formatList(key.Members()))
	case "hold": // COMMAND: sign its entries now, for "release"
		s.held = s.entries(parseCommand(strings.TrimPrefix(text, "hold")))
	case "skip": // DURATION: the ledger stands still
		s.skipMs += millis(w[1])
	case "wait":
		s.wait(c)
	case "rest": // whether an empty block would change the state
		root := s.At.Root
		s.print("%v", bytes.Equal(root, s.Clone().Block().Checkpoint.Root))
	case "status": // TALLY
		status := ledgertest.Must(s.View().Status(s.Tally(number(w[1]))))
		s.print("%s", strings.TrimRight(fmt.Sprintf("%s; %s; %s", status.Stage, status.WaitsFor, status.Held), "; "))
		if status.Unranked != "" {
			s.print("%s: %s", status.Standing, status.Unranked)
		}
	case "download": // CHALLENGE
		file, err := ledger.JoinSample(ledgertest.Must(s.View().Challenge(w[1])).Spec, s.View().SamplePart)
		s.print("%d bytes, %s", len(file), describe(err))
	case "board": // NAME
		s.print("%d rows", ledgertest.Must(s.View().Board(w[1])).Rows)
	case "owes": // HOSPITAL, on its first panel or with duty=N another
		s.print("%v", ledgertest.Must(s.View().Hospital(w[1])).Duties[number(c.option("duty", "0"))].Owed)
	case "counts": // TALLY SEAT: which of a seat's reports the seal names
		hash := s.Tally(number(w[1])).Seal.Reports[number(w[2])]
		for _, variant := range []string{"a", "b", "c"} {
			if bytes.Equal(hash, ledgertest.MadeUp(number(w[1]), uint32(number(w[2])), variant).Hash) {
				s.print("variant %s", variant)
			}
		}
	case "account": // PANEL
		account := ledgertest.Must(s.View().Account(w[1]))
		s.print("%d spent, %d reserved", account.Spent, account.Reserved)
	case "quota": // TEAM
		team := ledgertest.Must(s.View().Team(s.Key(w[1]).Public()))
		s.print("%d left", ledger.QuotaLeft(team, ledger.Day(s.At.TimeMs)))
	case "check": // TEAM CHALLENGE MODEL: what a member would tell the team
		request, err := s.View().CheckSubmission(s.submission(w[1], w[2], w[3], c))
		if err == nil && request.Saved {
			s.print("saved already")
		} else {
			s.print("%s", describe(err))
		}
	default:
		var entries [][]byte
		for part := range strings.SplitSeq(text, "&") {
			entries = append(entries, s.entries(parseCommand(part))...)
		}
		s.block(entries)
	}
}

// wait DURATION runs a block every half second. Options: proposers=MEMBERS; working=HOSPITALS, which
// speak in every block; and busy=SEATS, which also report in every block on a new submission to sepsis.
func (s *scenario) wait(c command) {
	proposers := list(c.option("proposers", formatList(s.Everyone())))
	for i := range millis(c.words[1]) / 500 {
		entries := s.entries(parseCommand("working ," + c.option("working", "")))
		if busy := c.option("busy", ""); busy != "" {
			quorum, latest := formatList(s.Quorum()), ledgertest.Must(s.View().Agenda()).Tallies
			entries = append(entries, s.entries(parseCommand(fmt.Sprintf("offer %s bob sepsis %d", quorum, s.At.Height)))...)
			if i > 0 {
				entries = append(entries, s.entries(parseCommand(fmt.Sprintf("report %s %d %s", quorum, latest, busy)))...)
			}
		}
		s.step(500, proposers[int(i)%len(proposers)], entries)
		s.printChanges(fmt.Sprintf("%v: ", time.Duration(i+1)*500*time.Millisecond))
	}
}

// entries makes a command's entries. Options: by=NAME signs them with another key, and
// flaw=signature, consortium or encoding spoils them.
func (s *scenario) entries(c command) [][]byte {
	entries := s.honestEntries(c)
	for i, data := range entries {
		signed := ledgertest.Must(wire.Decode[wire.Signed](data))
		entry := ledgertest.Must(wire.Decode[wire.Entry](signed.Payload))
		switch flaw := c.options["flaw"]; {
		case c.options["by"] != "":
			entries[i] = s.Entry(c.options["by"], entry)
		case flaw == "signature":
			signed.Signature[0] ^= 1
			entries[i] = wire.Encode(signed)
		case flaw == "consortium":
			entries[i] = wire.Encode(s.Member(0).Sign(wire.Hash(nil), entry))
		case flaw == "encoding":
			entries[i] = append(data, 0x78, 1) // an unknown field
		}
	}
	return entries
}

func (s *scenario) honestEntries(c command) (entries [][]byte) {
	w := c.words
	who := func(entry func(uint32) []byte) [][]byte { return ledgertest.Each(list(w[1]), entry) }
	switch w[0] {
	case "tick": // an empty block
		return nil
	case "again": // the last block's entries, byte for byte
		return s.last
	case "release":
		return s.held
	case "empty": // an entry with no step
		return [][]byte{s.Entry("m0", new(wire.Entry))}
	case "huge":
		return [][]byte{s.Vouch(0, &wire.Vouch{Shared: make([]uint64, form.MaxEntryBytes)})}
	case "deal", "ready": // MEMBERS: each sends what is due
		return who(s.Dealing)
	case "cheat": // MEMBERS: deals with bad shares
		return who(func(m uint32) []byte { return s.BadDeal(m) })
	case "say-ready": // MEMBERS ceremony=N: whether or not it is due
		return who(func(m uint32) []byte {
			dealing := &wire.Dealing{Ceremony: uint32(number(c.option("ceremony", "1"))), Message: &wire.Dealing_Ready{Ready: true}}
			return s.Entry(ledgertest.MemberName(m), &wire.Entry{Step: &wire.Entry_Dealing{Dealing: dealing}})
		})
	case "garble": // MEMBERS: deals that are no deals at all
		return who(func(m uint32) []byte {
			dealing := &wire.Dealing{Ceremony: uint32(number(c.option("ceremony", "1"))), Message: &wire.Dealing_Deal{Deal: []byte("noise")}}
			return s.Entry(ledgertest.MemberName(m), &wire.Entry{Step: &wire.Entry_Dealing{Dealing: dealing}})
		})
	case "approve": // MEMBERS hospital|challenge NAME
		motion := ledgertest.ChallengeMotion(s.spec(w[3], c))
		if w[2] == "hospital" {
			motion.To = &wire.Motion_AdmitHospital{AdmitHospital: s.Key(c.option("key", w[3])).Card(w[3])}
		}
		return who(func(m uint32) []byte { return s.Approve(m, motion) })
	case "withdraw": // COMMAND: whoever that has approve takes it back
		for i, data := range s.honestEntries(command{w[1:], c.options}) {
			entry := ledgertest.Must(wire.Decode[wire.Entry](ledgertest.Must(wire.Decode[wire.Signed](data)).Payload))
			entries = append(entries, s.Withdraw(list(w[2])[i], entry.GetApprove().Motion))
		}
		return entries
	case "replace", "threshold": // MEMBERS RETIRED NEWCOMER, or MEMBERS T
		change := &wire.Change{Threshold: uint32(number(w[2]))}
		if w[0] == "replace" {
			change = s.Replacement(uint32(number(w[2])), uint32(number(w[3])))
		}
		change.Roster = uint32(number(c.option("roster", fmt.Sprint(s.At.Roster))))
		return who(func(m uint32) []byte { return s.Approve(m, ledgertest.ChangeMotion(change)) })
	case "hand-over": // MEMBERS, with t= to sign another change
		change := proto.CloneOf(ledgertest.Must(s.View().Reconfiguration()).GetChange())
		if t := c.options["t"]; t != "" {
			change.Threshold = uint32(number(t))
		}
		return who(func(m uint32) []byte { return s.HandOver(m, change) })
	case "revoke": // MEMBERS KEY, with successor=KEY
		revocation := &wire.Revocation{Key: s.Key(w[2]).Public()}
		if successor := c.options["successor"]; successor != "" {
			revocation.Successor = s.Key(successor).Public()
		}
		return who(func(m uint32) []byte { return s.Approve(m, &wire.Motion{To: &wire.Motion_Revoke{Revoke: revocation}}) })
	case "set-aside": // MEMBERS TALLY, with grounds=N
		motion := ledgertest.SetAsideMotion(s.Tally(number(w[2])).Id, wire.Grounds(number(c.option("grounds", "1"))))
		return who(func(m uint32) []byte { return s.Approve(m, motion) })
	case "put-off": // MEMBERS CHALLENGE CLOSE, after the founding
		revision := uint32(len(ledgertest.Must(s.View().Challenge(w[2])).Amended)) + 1
		amendment := &wire.Amendment{Challenge: w[2], Revision: revision, ClosesMs: ledgertest.Founded.UnixMilli() + millis(w[3])}
		return who(func(m uint32) []byte {
			return s.Approve(m, &wire.Motion{To: &wire.Motion_AmendChallenge{AmendChallenge: amendment}})
		})
	case "renounce": // KEY
		return [][]byte{s.Entry(w[1], &wire.Entry{Step: &wire.Entry_Renounce{Renounce: new(wire.Empty)}})}
	case "admit": // HOSPITALS
		for _, h := range list(w[1]) {
			entries = append(entries, s.honestEntries(parseCommand(fmt.Sprintf("approve 0-%d hospital h%d", s.Faulty(), h)))...)
		}
		return entries
	case "enrol": // HOSPITALS CHALLENGE
		return who(func(h uint32) []byte {
			name := ledgertest.HospitalName(h)
			enrol := s.Enrolment(c.option("copy", name), w[2], number(c.option("records", "10")), uint32(number(c.option("revision", "0"))))
			enrol.Records = number(c.option("claim", fmt.Sprint(enrol.Records)))
			enrol.Panel = c.option("panel", enrol.Panel)
			return s.Entry(name, &wire.Entry{Step: &wire.Entry_Enrol{Enrol: enrol}})
		})
	case "invite": // CHALLENGE TEAM, with card=plain, card=signed-by:KEY or card=named:TEAM to forge it
		invite := &wire.Invite{Challenge: w[1], Team: s.Key(c.option("key", w[2])).TeamCard(w[2])}
		switch forgery, name, _ := strings.Cut(c.options["card"], ":"); forgery {
		case "plain":
			invite.Team.TeamSignature = nil
		case "signed-by":
			invite.Team.TeamSignature = s.Key(name).TeamCard(w[2]).TeamSignature
		case "named":
			invite.Team = s.Key(name).TeamCard(name)
			invite.Team.Name = w[2]
		}
		return [][]byte{s.Entry(ledgertest.Organiser, &wire.Entry{Step: &wire.Entry_Invite{Invite: invite}})}
	case "issue", "withdraw-code", "withdraw-codes", "redeem", "steal", "enlist":
		return [][]byte{s.codeEntry(c)}
	case "wake": // MEMBERS: each sends a tick
		return who(s.Tick)
	case "choose": // TEAM TALLY REVISION
		return [][]byte{s.Choose(w[1], number(w[2]), uint32(number(w[3])))}
	case "shortlist": // CHALLENGE TEAM...
		return [][]byte{s.Shortlist(w[1], w[2:]...)}
	case "enrol-final": // HOSPITALS CHALLENGE
		return who(func(h uint32) []byte { return s.EnrolFinal(ledgertest.HospitalName(h), w[2], 10) })
	case "sample": // PARTS CHALLENGE, with file= for another than the one admitted
		parts := ledger.SampleParts(w[2], sampleFile(c.option("file", "a")))
		return who(func(i uint32) []byte {
			return s.Entry("m0", &wire.Entry{Step: &wire.Entry_SamplePart{SamplePart: parts[i]}})
		})
	case "open": // CHALLENGE
		return [][]byte{s.Open(w[1])}
	case "lost": // MEMBERS HOSPITALS: they cannot hear them
		word := &wire.Unreachable{SeenHeight: s.At.Height + number(c.option("ahead", "0"))}
		for _, h := range list(w[2]) {
			word.Hospitals = append(word.Hospitals, ledgertest.HospitalName(h))
		}
		return who(func(m uint32) []byte {
			return s.Entry(ledgertest.MemberName(m), &wire.Entry{Step: &wire.Entry_Unreachable{Unreachable: word}})
		})
	case "working": // HOSPITALS, with overruns=TALLIES
		return who(func(h uint32) []byte {
			working := &wire.Working{SeenHeight: s.At.Height + number(c.option("ahead", "0"))}
			for _, tally := range list("," + c.option("overruns", "")) {
				working.Overruns = append(working.Overruns, uint64(tally))
			}
			return s.Entry(ledgertest.HospitalName(h), &wire.Entry{Step: &wire.Entry_Working{Working: working}})
		})
	}
	return s.Vouches(list(w[1]), s.vouch(c))
}

func (s *scenario) vouch(c command) *wire.Vouch {
	v, w, variant := new(wire.Vouch), c.words, c.option("variant", "a")
	if w[0] == "offer" { // MEMBERS TEAM CHALLENGE MODELS, with clock= ahead of the last block
		v.ClockMs = s.At.TimeMs + millis(c.option("clock", "0s"))
		for _, model := range list(w[4]) {
			v.Offers = append(v.Offers, &wire.OfferRef{Submission: s.submission(w[2], w[3], fmt.Sprint(model), c)})
		}
		return v
	}
	tally := uint64(list(w[2])[0])
	switch w[0] {
	case "report": // MEMBERS TALLIES SEATS
		for _, tally := range list(w[2]) {
			for _, seat := range list(w[3]) {
				v.Reports = append(v.Reports, ledgertest.MadeUp(uint64(tally), seat, variant))
			}
		}
	case "false-report": // MEMBERS TALLY SEAT
		v.FalseReports = append(v.FalseReports, ledgertest.MadeUp(tally, uint32(number(w[3])), "false "+variant))
	case "false-share": // MEMBERS TALLY MEMBER
		v.FalseShares = append(v.FalseShares, &wire.ShareRef{Tally: tally, Member: uint32(number(w[3])), Hash: wire.Hash([]byte(variant))})
	case "shared": // MEMBERS TALLY
		v.Shared = []uint64{tally}
	case "decrypted": // MEMBERS TALLY COUNTS, with coin=LETTER
		v.Decryptions = []*wire.Decryption{{Tally: tally, ShareSet: wire.Hash(nil), Sharing: uint32(number(c.option("sharing", "1")))}}
		v.Decryptions[0].Coin = bytes.Repeat([]byte(c.options["coin"]), 32)
		for _, count := range list(w[3]) {
			v.Decryptions[0].Counts = append(v.Decryptions[0].Counts, uint64(count))
		}
	default:
		panic("unknown command " + w[0])
	}
	return v
}

// spec takes k=, silence=, stall=, final= for its patience, shortlist=, sample=LETTER, noise=TEAMSxSCORES with budget= and left=, records=FIRST, and opens= and closes= after the founding.
func (s *scenario) spec(name string, c command) *wire.ChallengeSpec {
	spec := s.Spec(name)
	spec.MinHospitals = uint32(number(c.option("k", "5")))
	spec.SilenceMs, spec.StallMs = uint32(millis(c.option("silence", "10s"))), uint32(millis(c.option("stall", "60s")))
	spec.PatienceMs = 5 * spec.StallMs
	spec.FinalPatienceMs = uint32(millis(c.option("final", "0s")))
	spec.FinalShortlist = uint32(number(c.option("shortlist", "0")))
	for name, timeMs := range map[string]*int64{"opens": &spec.OpensMs, "closes": &spec.ClosesMs} {
		if after, ok := c.options[name]; ok {
			*timeMs = ledgertest.Founded.UnixMilli() + millis(after)
		}
	}
	if teams, scores, ok := strings.Cut(c.options["noise"], "x"); ok {
		spec.Noise = &wire.Noise{Budget: number(c.option("budget", "21000000")), Delta: 1e-6, Teams: uint32(number(teams)), ScoresPerTeam: uint32(number(scores))}
		spec.Noise.LeftPerMille = uint32(number(c.option("left", "0")))
	}
	spec.SameRecordsAs = c.options["records"]
	if file, ok := c.options["sample"]; ok {
		spec.Sample = ledger.SampleOf("sample.csv", sampleFile(file))
	}
	return spec
}

func sampleFile(letter string) []byte { return bytes.Repeat([]byte(letter), 200_000) }

// submission takes day=N, counted from the founding on March 1, title=TEXT and signature=bad.
func (s *scenario) submission(team, challenge, model string, c command) *wire.Signed {
	signed := s.Key(team).Sign(s.Trust.ID, &wire.Submission{
		Challenge: challenge,
		Model:     wire.Hash([]byte(model)),
		Bins:      new(wire.Bins),
		Title:     strings.ReplaceAll(c.options["title"], `\e`, "\x1b"),
		Day:       ledger.Day(ledgertest.Founded.UnixMilli()) + uint32(number(c.option("day", "0"))),
	})
	if c.options["signature"] == "bad" {
		signed.Signature[0] ^= 1
	}
	return signed
}
