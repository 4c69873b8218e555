package checker

import (
	"slices"
	"testing"
	"time"

	"github.com/tallyboard/tallyboard/internal/lab/workload"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// Each history starts with one good score, which is saved at 2 s, sealed at 3 s and published at 4 s.
func TestEachBreachIsFoundAndNothingElse(t *testing.T) {
	type promises = []Promise
	const overQuota, badModel = wire.Reason_REASON_QUOTA, wire.Reason_REASON_BAD_MODEL
	outage := func(s *scene, from, to uint64) {
		s.fault("m0", workload.Kill, from, to)
		s.fault("m1", workload.Cut, from, to)
	}
	lie := func(s *scene, name string) {
		s.Ledger.Lies = append(s.Ledger.Lies, &wire.Lie{Liar: &wire.Party{Name: name}, At: s.moment(20)})
	}
	// h0 cheats in tallies 2 and 3, and has stopped in tally 4. Only tally 2 is published when its last lie is recorded, at 58.
	lateLie := func(s *scene, tally uint64) {
		s.fault("h0", workload.Cheat, 10, 25)
		s.score(20, 21, 22, everyone[5:])
		lie(s, "h0")
		slow := s.rescoreAt(57, s.Ledger.Tallies[1], everyone)
		slow.Saved = s.moment(23)
		s.score(26, 27, 28, everyone)
		s.Ledger.Lies = append(s.Ledger.Lies, &wire.Lie{Liar: &wire.Party{Role: wire.Role_ROLE_HOSPITAL, Name: "h0"}, At: s.moment(58), Tally: tally})
	}
	for name, c := range map[string]struct {
		play func(*scene)
		want promises
	}{
		"true answers": {play: func(s *scene) {
			for height := range uint64(6) {
				s.ask("m0", Status, height, height)
				s.ask("m1", Board, height, height)
				s.ask("m2", Quota, height, height)
			}
		}},
		"saved on too few vouchers":     {func(s *scene) { s.dropVouch(2) }, promises{SavedByQuorum}},
		"one member vouches twice":      {func(s *scene) { b := s.Ledger.Blocks[1]; b.Entries[1] = b.Entries[2] }, promises{SavedByQuorum}},
		"a report too few checked":      {func(s *scene) { s.dropVouch(3) }, promises{ValidProofs}},
		"counts that too few decrypted": {func(s *scene) { s.dropVouch(4) }, promises{WaitsWhileDown}},
		"a share before the seal":       {func(s *scene) { s.vouch(3, 1, &wire.Vouch{Shared: []uint64{1}}) }, promises{NoEarlyShare}},
		"confirmed in an outage":        {func(s *scene) { outage(s, 10, 30); s.score(20, 31, 32, everyone) }, promises{SavedByQuorum}},
		"read in an outage":             {func(s *scene) { outage(s, 10, 30); s.ask("m2", Board, 20, 9) }, promises{NeverBackInTime}},
		"read before a slow kill": {play: func(s *scene) {
			outage(s, 10, 30)
			s.Schedule.Faults[0].Took = s.at(21).Sub(s.at(10))
			s.ask("m2", Board, 20, 9)
		}},
		"read just after a slow kill": {func(s *scene) {
			outage(s, 10, 30)
			s.Schedule.Faults[0].Took = s.at(20).Sub(s.at(10)) - faultSlack/2
			s.ask("m2", Board, 20, 9)
		}, promises{NeverBackInTime}},
		"published in an outage": {func(s *scene) {
			outage(s, 3, 30)
			s.Ledger.Tallies[0].Result.At.TimeMs += 5000
			s.ask("m2", Receipt, 20, 9)
		}, promises{WaitsWhileDown}},
		"saved, then gone":          {func(s *scene) { s.Ledger.Tallies, s.panel.Rows = nil, nil }, promises{NeverLost, PublishesWhileUp, NoEarlyShare}},
		"set aside by f+1":          {play: func(s *scene) { s.Schedule.Outside = s.at(20); s.setAside(2) }},
		"set aside unasked":         {func(s *scene) { s.setAside(2) }, promises{NeverLost}},
		"set aside by f":            {func(s *scene) { s.Schedule.Outside = s.at(20); s.setAside(1) }, promises{NeverLost}},
		"saved, then moved":         {func(s *scene) { s.Calls[0].Tally.Number++ }, promises{NeverLost}},
		"another checkpoint":        {func(s *scene) { s.ask("m0", Board, 9, 9); s.ask("m1", Board, 9, 9).Checkpoint.Root = hash() }, promises{OneOrder}},
		"other blocks":              {func(s *scene) { s.ask("m0", Board, 9, 9); s.Ledger.Blocks[5].Proposer++ }, promises{OneOrder}},
		"another cohort on the way": {func(s *scene) { s.ask("m0", Status, 3, 3).Tally.Seal.Cohort[0] = 1 }, promises{OneOrder}},
		"not the sum":               {func(s *scene) { s.Clear[s.Calls[0].Submission]["h3"][0]++ }, promises{ExactSum}},
		"a row with other counts":   {func(s *scene) { s.editRow(func(r *wire.Row) { r.Counts[0]++ }) }, promises{ExactSum}},
		"a hospital counted twice":  {func(s *scene) { s.score(10, 11, 12, append(everyone, 11)) }, promises{ExactSum}},
		"a bad receipt":             {func(s *scene) { s.ask("m0", Receipt, 9, 9).Flaw = "bad" }, promises{ValidProofs}},
		"a liar's bad receipt":      {play: func(s *scene) { s.fault("m0", workload.Cheat, 5, 15); s.ask("m0", Receipt, 9, 9).Flaw = "bad" }},
		"a score that changed":      {func(s *scene) { s.ask("m0", Status, 9, 9).Tally.Result.Counts[0]++ }, promises{ScoresStay}},
		"a liar's, with a state proof": {func(s *scene) {
			s.fault("m0", workload.Cheat, 5, 15)
			s.ask("m0", Status, 9, 9).Tally.Result.Counts[0]++
		}, promises{ScoresStay}},
		"a board that changed":  {func(s *scene) { s.ask("m0", Board, 9, 9); s.editRow(func(r *wire.Row) { r.Title = "new" }) }, promises{ScoresStay}},
		"a score off the board": {func(s *scene) { s.panel.Rows = nil }, promises{ScoresStay}},
		"a score from nowhere":  {func(s *scene) { s.Shown = []Shown{{Submission: "other"}} }, promises{ScoresStay}},
		"a stale board":         {func(s *scene) { s.ask("m0", Board, 9, 9); s.ask("m1", Board, 10, 8) }, promises{NeverBackInTime}},
		"two reads at once":     {play: func(s *scene) { s.ask("m0", Board, 9, 9); s.ask("m1", Board, 9, 8) }},
		"a liar's stale board": {play: func(s *scene) {
			s.fault("m1", workload.Cheat, 5, 15)
			s.ask("m0", Board, 9, 9)
			s.ask("m1", Board, 10, 8)
		}},
		"unknown once saved": {func(s *scene) {
			s.Calls = append(s.Calls, Call{Kind: Status, Sent: s.at(9), Returned: s.at(9), Submission: s.Calls[0].Submission})
		}, promises{NeverBackInTime}},
		"a full quota":                {play: func(s *scene) { s.fillQuota(); s.refuse(100, overQuota); s.ask("m0", Quota, 101, 101) }},
		"one over the quota":          {func(s *scene) { s.fillQuota(); s.score(100, 101, 102, everyone) }, promises{TwentyADay}},
		"refused with quota left":     {func(s *scene) { s.fillQuota(); s.refuse(30, overQuota) }, promises{TwentyADay}},
		"quota taken twice":           {func(s *scene) { s.ask("m0", Quota, 9, 9).Used++ }, promises{TwentyADay}},
		"refused, and saved":          {func(s *scene) { s.refuse(9, badModel).Submission = s.Calls[0].Submission }, promises{TrueRefusals}},
		"a good model refused":        {func(s *scene) { s.refuse(9, badModel) }, promises{TrueRefusals}},
		"a bad model refused":         {play: func(s *scene) { s.refuse(9, badModel).MustRefuse = badModel }},
		"a bad model saved":           {func(s *scene) { s.Calls[0].MustRefuse = badModel }, promises{TrueRefusals}},
		"the wrong reason":            {func(s *scene) { s.fillQuota(); s.refuse(100, overQuota).MustRefuse = badModel }, promises{TrueRefusals}},
		"nobody sent it":              {func(s *scene) { s.Calls = nil }, promises{OnlyWhatWasSent}},
		"a cell away":                 {play: func(s *scene) { s.fault("h0", workload.Kill, 5, 20); s.score(10, 11, 12, everyone[5:]) }},
		"one more than it takes":      {func(s *scene) { s.fault("h0", workload.Kill, 5, 20); s.score(10, 11, 12, everyone[6:]) }, promises{HealthyKeepPlace}},
		"still out, long after":       {func(s *scene) { s.fault("h0", workload.Kill, 5, 20); s.score(100, 101, 102, everyone[5:]) }, promises{HealthyKeepPlace}},
		"out for the ledger's outage": {func(s *scene) { outage(s, 12, 30); s.score(10, 31, 32, everyone[5:]) }, promises{HealthyKeepPlace}},
		"out for a fault unknown":     {play: func(s *scene) { s.Schedule.Outside = s.at(20); s.score(10, 11, 12, everyone[5:]) }},
		"a near copy on all but one":  {func(s *scene) { s.fault("h0", workload.Kill, 5, 20); s.score(10, 11, 12, everyone[1:]) }, promises{NoSubtraction}},
		"one hospital is most of a cell": {func(s *scene) {
			s.panel.Seats[0].Records = 1201
			s.fault("h0", workload.Kill, 5, 20)
			s.score(10, 11, 12, everyone[5:])
		}, promises{NoSubtraction}},
		"one hospital's only cover in a cell is another": {func(s *scene) {
			s.panel.Seats[0].Records, s.panel.Seats[1].Records = 1000, 1000
			s.fault("h0", workload.Kill, 5, 20)
			s.fault("h1", workload.Kill, 5, 20)
			s.score(10, 11, 12, everyone[5:])
		}, promises{NoSubtraction}},
		"one hospital's only cover in all is another": {func(s *scene) { s.panel.Seats[0].Records, s.panel.Seats[1].Records = 9000, 9000 }, promises{NoSubtraction}},
		"a patch":                      {play: func(s *scene) { s.patch(group{0, 1, 2, 6, 7, 8}) }},
		"a patch that is not owned to": {func(s *scene) { s.patch(group{0, 1, 2, 6, 7, 8}); s.panel.Patched = false }, promises{NoSubtraction}},
		"a patch four from a cell":     {func(s *scene) { s.patch(group{0, 1, 2, 3, 6, 7}) }, promises{NoSubtraction}},
		"one is most of a patch": {func(s *scene) {
			s.panel.Seats[3].Records, s.panel.Seats[9].Records = 1000, 1000
			s.panel.Seats[0].Records = 1600
			s.patch(group{0, 1, 2, 6, 7, 8})
		}, promises{NoSubtraction}},
		"one is just over 75% of a combination": {func(s *scene) {
			for seat, records := range []uint64{2116, 150, 170, 100, 200, 80, 80, 140, 180, 170, 140, 90} {
				s.panel.Seats[seat].Records = records
			}
			s.patch(group{0, 1, 2, 6, 7, 8})
		}, promises{NoSubtraction}},
		"a tight split that takes one too many": {func(s *scene) {
			s.panel.Seats[0].Records, s.panel.Seats[6].Records = 1150, 10
			s.fault("h0", workload.Kill, 5, 20)
			s.score(10, 11, 12, everyone[7:])
		}, promises{HealthyKeepPlace}},
		"a patched cohort that is worse than whole cells": {func(s *scene) {
			s.panel.Seats[6].Records = 50
			s.patch(group{0, 1, 2, 6, 7, 8})
			s.fault("h11", workload.Kill, 95, 110)
			s.score(100, 101, 102, group{0, 1, 2, 6, 7, 8})
		}, promises{HealthyKeepPlace}},
		"a patch used for nobody": {func(s *scene) { s.patch(group{0, 1, 2, 6, 7, 8}); s.score(100, 101, 102, everyone[6:]) }, promises{HealthyKeepPlace}},
		"under K":                 {func(s *scene) { s.Schedule.Outside = s.at(20); s.score(10, 11, 12, everyone[:4]) }, promises{AtLeastK, NoSubtraction}},
		"framed":                  {func(s *scene) { lie(s, "h0") }, promises{LiesOnRecord}},
		"framed before it lied":   {func(s *scene) { s.fault("m0", workload.Derail, 30, 40); lie(s, "m0") }, promises{LiesOnRecord}},
		"framed in the last block": {func(s *scene) {
			s.fault("m0", workload.Derail, 30, 40)
			lie(s, "m0")
			s.Ledger.Blocks = s.Ledger.Blocks[:20]
		}, promises{LiesOnRecord}},
		"a lie in a slow block": {play: func(s *scene) {
			s.fault("m0", workload.Derail, 18, 40)
			lie(s, "m0")
			s.Ledger.Lies[0].At.TimeMs = s.moment(10).TimeMs // when the block before was decided
		}},
		"a cheat on record":         {play: func(s *scene) { s.fault("h0", workload.Cheat, 10, 40); s.score(20, 21, 22, everyone[5:]); lie(s, "h0") }},
		"out for a late lie":        {play: func(s *scene) { lateLie(s, 3); s.score(60, 61, 62, everyone[5:]) }},
		"others out for a late lie": {func(s *scene) { lateLie(s, 3); s.score(60, 61, 62, everyone[:5]) }, promises{HealthyKeepPlace}},
		"out long after it":         {func(s *scene) { lateLie(s, 3); s.score(60, 61, 62, everyone); s.score(91, 92, 93, everyone[5:]) }, promises{HealthyKeepPlace}},
		"out for an honest tally":   {func(s *scene) { lateLie(s, 4); s.score(60, 61, 62, everyone[5:]) }, promises{HealthyKeepPlace}},
		"out for a harmless lie":    {func(s *scene) { lateLie(s, 2); s.score(60, 61, 62, everyone[5:]) }, promises{HealthyKeepPlace}},
		"out for a staller's lie": {func(s *scene) {
			lateLie(s, 3)
			s.Schedule.Faults[0].Do = workload.Stall
			s.score(60, 61, 62, everyone[5:])
		}, promises{HealthyKeepPlace}},
		"out for a lie elsewhere": {func(s *scene) {
			lateLie(s, 5)
			s.Schedule.Faults[0].To = s.at(27)
			s.train(everyone, 26, 59)
			s.score(28, 29, 30, everyone)
			s.score(60, 61, 62, everyone[5:])
		}, promises{HealthyKeepPlace}},
		"framed after it lied":            {func(s *scene) { lateLie(s, 5); s.score(50, 51, 52, everyone) }, promises{LiesOnRecord}},
		"a cheat unrecorded":              {func(s *scene) { s.fault("h0", workload.Cheat, 10, 40); s.score(20, 21, 22, everyone[5:]) }, promises{LiesOnRecord}},
		"frozen by one pause":             {func(s *scene) { s.fault("m3", workload.Pause, 5, 50); s.score(10, 11, 51, everyone) }, promises{PublishesWhileUp}},
		"waiting out two":                 {play: func(s *scene) { outage(s, 12, 50); s.score(10, 11, 51, everyone) }},
		"never sealing":                   {func(s *scene) { s.score(10, 150, 151, everyone) }, promises{PublishesWhileUp}},
		"pending for too long":            {func(s *scene) { outage(s, 12, 20); s.score(10, 70, 81, everyone) }, promises{BacklogClears}},
		"a long queue that moves":         {play: func(s *scene) { s.queue(120, 1) }},
		"a short queue that crawls":       {func(s *scene) { s.queue(18, 5) }, promises{BacklogClears}},
		"a long queue that slows down":    {func(s *scene) { s.queue(100, 1); s.queue(8, 20) }, promises{BacklogClears}},
		"one put aside in a short queue":  {func(s *scene) { s.queue(10, 1); s.score(10, 70, 81, everyone) }, promises{BacklogClears}},
		"back in a minute":                {play: func(s *scene) { s.loseDisk(75, 1e6) }},
		"back too late":                   {func(s *scene) { s.loseDisk(85, 1e6) }, promises{MembersComeBack}},
		"back as soon as its bytes allow": {play: func(s *scene) { s.loseDisk(115, 8.75e9) }},
		"back later than its bytes allow": {func(s *scene) { s.loseDisk(125, 8.75e9) }, promises{MembersComeBack}},
		"back once a quorum of others is": {play: func(s *scene) { s.fault("m0", workload.Kill, 5, 60); s.loseDisk(115, 1e6) }},
		"published, and no receipt":       {func(s *scene) { outage(s, 12, 20); s.Calls[0].Scored = time.Time{} }, promises{BacklogClears}},
		"a cheat in the cohort":           {func(s *scene) { s.fault("h0", workload.Cheat, 10, 40); s.score(20, 21, 22, everyone); lie(s, "h0") }, promises{ValidProofs}},

		"a proved score": {play: func(s *scene) { s.prove(); s.score(10, 11, 12, everyone) }},
		"a proof that only two members checked": {func(s *scene) {
			s.prove()
			s.checkers = 2
			s.score(10, 11, 12, everyone)
		}, promises{ValidProofs}},
		"no proof of a nudged forest's risks":       {play: func(s *scene) { s.scoreNudgedForest(false) }},
		"a proof of a nudged forest's risks":        {func(s *scene) { s.scoreNudgedForest(true) }, promises{ProvedAsSaid}},
		"a proof that was left off":                 {func(s *scene) { s.prove(); s.proof = nil; s.score(10, 11, 12, everyone) }, promises{ProvedAsSaid}},
		"a proof that the challenge has no use for": {func(s *scene) { s.proof = new(wire.ProofDue); s.score(10, 11, 12, everyone) }, promises{ProvedAsSaid}},
		"no proof where it is required":             {func(s *scene) { s.prove(); s.panel.Spec.Inference = wire.Inference_INFERENCE_REQUIRED }, promises{ProvedAsSaid}},
		"a row that claims a proof":                 {func(s *scene) { s.editRow(func(r *wire.Row) { r.Sampling = &wire.Sampling{Stride: 1, RareStride: 1} }) }, promises{ProvedAsSaid}},
		"a client that claims one":                  {func(s *scene) { s.show(false, 0) }, promises{ProvedAsSaid}},
		"a cheat in a proved score": {func(s *scene) {
			s.prove()
			s.fault("h0", workload.Cheat, 10, 40)
			s.score(20, 21, 22, everyone)
			lie(s, "h0")
		}, promises{TrueCounts}},
		"one that may have stopped cheating": {play: func(s *scene) { s.prove(); s.fault("h0", workload.Cheat, 10, 22); s.score(20, 21, 22, everyone) }},

		"a sampled score":                      {play: func(s *scene) { s.sample(); s.score(10, 11, 12, everyone); s.show(false, 72) }},
		"a sample that is too small":           {func(s *scene) { s.sample(); s.stride++; s.score(10, 11, 12, everyone) }, promises{SampleAsSaid}},
		"a sample that is called exact":        {func(s *scene) { s.sample(); s.score(10, 11, 12, everyone); s.show(true, 72) }, promises{SampleAsSaid}},
		"a bound that leaves out retries":      {func(s *scene) { s.sample(); s.score(10, 11, 12, everyone); s.show(false, 49) }, promises{SampleAsSaid}},
		"a second coin":                        {func(s *scene) { s.sample(); s.fault("h0", workload.Recommit, 10, 40); s.score(20, 21, 22, everyone) }, promises{OneCoin}},
		"a report that needlessly has no coin": {func(s *scene) { s.sample(); s.withoutCoin(s.score(20, 21, 22, everyone)) }, promises{OneCoin}},
		"one that the seal does not count": {func(s *scene) {
			s.sample()
			s.fault("h0", workload.Recommit, 10, 21)
			s.withoutCoin(s.score(20, 25, 26, everyone)).Seal.WithoutCoin = 0
		}, promises{SampleAsSaid}},
		"one that the bound leaves out": {func(s *scene) {
			s.sample()
			s.fault("h0", workload.Recommit, 10, 21)
			s.withoutCoin(s.score(20, 25, 26, everyone))
			s.show(false, 72)
		}, promises{SampleAsSaid}},
		"one from a hospital that lost its coin": {play: func(s *scene) {
			s.sample()
			s.fault("h0", workload.Recommit, 10, 21)
			s.withoutCoin(s.score(20, 25, 26, everyone))
		}},
		"no coin to ask for": {play: func(s *scene) { s.prove(); s.fault("h0", workload.Recommit, 10, 40); s.score(20, 21, 22, everyone) }},

		"a score that is scored again":   {play: func(s *scene) { s.rescore(s.narrow(), everyone) }},
		"one that is again too narrow":   {func(s *scene) { s.rescore(s.narrow(), everyone[5:]) }, promises{RescoredOnce, RescoredSoon}},
		"a second try for a whole score": {func(s *scene) { s.rescore(s.score(10, 11, 12, everyone), everyone) }, promises{RescoredOnce}},
		"a third try":                    {func(s *scene) { s.rescore(s.rescore(s.narrow(), everyone), everyone) }, promises{RescoredOnce}},
		"a second score that is slow":    {play: func(s *scene) { s.narrow(); s.rescoringDelay = 25 }},
		"one that stands still":          {func(s *scene) { s.narrow(); s.rescoringDelay = 35 }, promises{RescoredSoon}},
		"a row with other bins":          {func(s *scene) { s.editRow(func(r *wire.Row) { r.Bins = &wire.Bins{Edges: []float32{0.5}} }) }, promises{OwnBins}},

		"two scores with noise":            {play: func(s *scene) { s.noisy(1); s.addNoise(s.score(10, 11, 12, everyone), 1.1) }},
		"noise that was left off":          {func(s *scene) { s.panel.Spec.Noise = &wire.Noise{Budget: 1e9, Teams: 1, ScoresPerTeam: 20} }, promises{NoiseAsSaid}},
		"noise that is too narrow":         {func(s *scene) { s.noisy(0.4) }, promises{NoiseAsSaid}},
		"noise that is too wide":           {func(s *scene) { s.noisy(2) }, promises{NoiseAsSaid}},
		"the same noise twice":             {func(s *scene) { s.noisy(1); s.addNoise(s.score(10, 11, 12, everyone), 1) }, promises{FreshNoise}},
		"the same draws, with other signs": {func(s *scene) { s.noisy(1.1); s.addNoise(s.score(10, 11, 12, everyone), 1.2) }, promises{FreshNoise}},
		"a seal that is undercharged":      {func(s *scene) { t := s.noisy(1); t.Seal.Spent--; s.republish(t) }, promises{BudgetHolds}},
		"the same coin twice": {func(s *scene) {
			first, second := s.noisy(1), s.score(10, 11, 12, everyone)
			s.addNoise(second, 1.1)
			second.Result.Coin = first.Result.Coin
			s.republish(second)
		}, promises{FreshCoin}},

		"two challenges with one cohort": {play: func(s *scene) { s.narrow(); s.reuse(everyone[5:]) }},
		"two whose cohorts differ by one": {func(s *scene) {
			s.Schedule.Outside = s.at(20)
			s.score(10, 11, 12, everyone[5:])
			s.reuse(everyone[6:])
		}, promises{OneHistory}},
		"two that each have the whole budget": {func(s *scene) { s.noisy(1); s.reuse() }, promises{OneHistory}},
		"a large model by its hash alone":     {func(s *scene) { s.Borrowed = s.Calls[0].Submission }, promises{OwnFile}},
		"a false inference that is summed": {func(s *scene) {
			s.prove()
			s.fault("h0", workload.Favour, 10, 40)
			s.score(20, 21, 22, everyone)
		}, promises{LiesOnRecord, TrueCounts}},
		"that lie where nothing is proved": {play: func(s *scene) { s.fault("h0", workload.Favour, 10, 40); s.score(20, 21, 22, everyone) }},

		"a standstill within unknown faults": {play: func(s *scene) { s.Schedule.Outside = s.at(50); s.score(10, 11, 70, everyone) }},
		"a standstill after them":            {func(s *scene) { s.Schedule.Outside = s.at(20); s.score(10, 11, 70, everyone) }, promises{PublishesWhileUp}},
		"left out long after them":           {func(s *scene) { s.Schedule.Outside = s.at(20); s.score(60, 61, 62, everyone[5:]) }, promises{HealthyKeepPlace}},
		"a read from members that may be up": {play: func(s *scene) {
			s.Schedule.Faults = []Fault{Suspected("m0", s.at(10), s.at(30)), Suspected("m1", s.at(10), s.at(30))}
			s.ask("m2", Board, 20, 9)
			s.ask("m2", Board, 29, 9)
		}},

		"a job through an outage":         {play: func(s *scene) { outage(s, 13, 150); s.train(everyone, 10, 12, 152, 154) }},
		"a round that stands still":       {func(s *scene) { s.train(everyone, 10, 12, 110, 112) }, promises{JobsGoOn}},
		"a round behind a submission":     {play: func(s *scene) { s.train(everyone, 10, 12, 110); s.score(30, 60, 61, everyone) }},
		"a job that is late to start":     {func(s *scene) { s.train(everyone, 50, 52, 54); s.Jobs[0].Sent = s.at(10) }, promises{JobsGoOn}},
		"a job that crawls after a fault": {func(s *scene) { outage(s, 5, 8); s.train(everyone, 10, 35, 60, 85) }, promises{JobsGoOn}},
		"a model that never comes":        {func(s *scene) { outage(s, 5, 8); s.train(everyone, 10, 12, 14); s.Jobs[0].Checked = time.Time{} }, promises{JobsGoOn}},
		"a round too few":                 {func(s *scene) { s.train(everyone, 10, 12, 14).Spec.Rounds++ }, promises{JobsGoOn}},
		"a round that starts late":        {func(s *scene) { s.train(everyone, 10, 12, 16); s.Ledger.Tallies[2].Saved = s.moment(13) }, promises{JobsGoOn}},
		"a job that stops itself":         {func(s *scene) { s.train(everyone, 10, 12, 14).Stopped = new(wire.Cause_CAUSE_SPLIT) }, promises{JobsGoOn}},
		"rounds with noise":               {play: func(s *scene) { s.trainWithNoise() }},
		"a round with too little noise":   {func(s *scene) { s.trainWithNoise()[1].NoiseWidth-- }, promises{NoiseAsSaid}},
		"a round without a coin":          {func(s *scene) { s.trainWithNoise()[1].Result.Coin = nil }, promises{FreshCoin}},
		"two rounds with one coin":        {func(s *scene) { r := s.trainWithNoise(); r[1].Result.Coin = r[0].Result.Coin }, promises{FreshCoin}},
		"a round without the healthy":     {func(s *scene) { s.train(everyone[5:], 10, 12, 14) }, promises{HealthyKeepPlace}},
	} {
		t.Run(name, func(t *testing.T) {
			s := newScene()
			s.score(2, 3, 4, slices.Clone(everyone))
			c.play(s)
			if got, findings := s.brokenPromises(); !slices.Equal(got, c.want) {
				t.Errorf("want findings on %v, got %v", c.want, findings)
			}
		})
	}
}

func TestExposed(t *testing.T) {
	singles := []group{{0}, {1}, {2}, {3}, {4}}
	for name, c := range map[string]struct {
		cohorts []group
		want    group
	}{
		"no two differ by one, and three give twice one": {[]group{{0, 1, 2}, {0, 3, 4}, {1, 2, 3, 4}}, group{0}},
		"a sum of two, which is enough":                  {[]group{{0, 1, 2}, {0, 3, 4}}, nil},
		"none":                                           {nil, nil},
	} {
		if got, decided := exposed(c.cohorts, singles, 2); !decided || !slices.Equal(got, c.want) {
			t.Errorf("%s: got %v, want %v", name, got, c.want)
		}
	}
}
